#!/bin/sh
# Loads one night's files at this site. Given a model, it also computes the next version.
# Usage: nightly.sh DATASET FOLDER NIGHT [MODEL] [OPTIONS]. `farspan nightly --help` says more.
exec farspan nightly "$@" ${UNKNOWN_ITEMS:+--unknown-items "$UNKNOWN_ITEMS"}

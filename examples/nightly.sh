#!/bin/sh
# Loads one night's files at this site. Given a model, it also computes the next version.
# Usage: nightly.sh DATASET FOLDER NIGHT [MODEL], with the night's files in FOLDER/NIGHT.
set -eu
dataset=$1 folder=$2 night=$3 model=${4:-}

# Exit code 75 alone means that another attempt may succeed.
persist() {
    for _ in 1 2 3 4 5; do
        "$@" && return || code=$?
        [ "$code" -eq 75 ] || return "$code"
        sleep 60
    done
    return 75
}

persist farspan ingest "$dataset" "$folder/$night" --id "$night" --seal "$night"
if [ -n "$model" ]; then
    persist farspan job submit "$model" --id "$model-$night" --seal "$night" --deadline 6h --wait
fi

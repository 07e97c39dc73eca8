#!/bin/sh
# Loads one night's files at this site. Given a model, it also computes the next version.
# Usage: nightly.sh DATASET FOLDER NIGHT [MODEL], with the night's files in FOLDER/NIGHT.
# NIGHT should be a date, as in 2027-01-05, and must be one if the dataset has a window. It is safe
# to run again, and if the night's files have changed, they take the place of the first ones.
# Exit code 3: the job was refused. 4: its version is held back, so readers keep the last one.
set -eu
dataset=$1 folder=$2 night=$3 model=${4:-}
files=$folder/$night

# Exit code 75 alone means that another attempt may succeed.
persist() {
    for pause in 2 10 30 60 60 60; do
        "$@" && return || code=$?
        [ "$code" -eq 75 ] || return "$code"
        sleep "$pause"
    done
    "$@"
}

# Whether the night has no folder, or an empty one. All else is for `ingest` to judge: a success
# marker alone, an empty file, a half-written export, a URL, or a FOLDER that cannot be entered.
quiet() {
    [ -d "$folder" ] && [ -x "$folder" ] || return 1
    [ -e "$files" ] || [ -L "$files" ] || return 0
    names=$(ls -A -- "$files") && [ -z "$names" ]
}

load() {
    persist farspan ingest "$dataset" "$files" --id "$night" --correct --seal "$night" \
        ${dated:+"$dated" "$night"} --unknown-items "$1"
}

if quiet; then
    echo "$files has no files, so this site takes part with the rows that it has" >&2
    persist farspan rows seal "$dataset" "$night" --if-whole
else
    declaration=$(persist farspan dataset show "$dataset" --json)
    case $night in [0-9][0-9][0-9][0-9]-[0-9][0-9]-[0-9][0-9]) dated=--as-of ;; *) dated= ;; esac
    case $declaration in *'"window_days": '[0-9]*) dated=--day ;; esac
    if [ -n "${UNKNOWN_ITEMS:-}" ]; then
        load "$UNKNOWN_ITEMS"
    else
        # 77: this profile may not add items here, so their entries wait until someone does.
        load add || {
            code=$? && [ "$code" -eq 77 ] || exit "$code"
            echo "loading again: the entries of new items will wait until someone adds those" >&2
            load skip
        }
    fi
fi
[ -n "$model" ] || exit 0

# The night's job stands unless rows have changed since. An urgent erasure or a change of sites
# refuses the job that it meets, another job may overtake it, and each asks for a new one.
for _ in 1 2 3 4; do
    job=$(persist farspan job submit "$model" --id "$model-$night" --renew --seal "$night" \
        --deadline 6h --json)
    job=$(printf %s "$job" | sed -n 's/^  "job": "\(.*\)",$/\1/p')
    persist farspan job wait "$job" && exit || code=$?
    [ "$code" -eq 3 ] || [ "$code" -eq 4 ] || exit "$code"
    case $(persist farspan job status "$job") in *"; submit a new "*) ;; *) exit "$code" ;; esac
done
exit "$code"

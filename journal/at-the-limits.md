# Real nodes at every documented limit

`python -m benchmarks.limits` takes one limit at a time, while another client saves a row five times a second. With `--kill`, a node dies in each step.

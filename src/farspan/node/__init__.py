"""The node process: it wires the services together and serves its operator."""

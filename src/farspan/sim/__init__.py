"""A federation of real processes on one machine, with emulated links and injected faults."""

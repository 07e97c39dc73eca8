"""Opens the tables and log entries of earlier releases, and is used for nothing else.

A node applies its stored entries again when it starts, so their rules must stay exactly as they
were. One `Upgrade` entry then converts the table of 0.4.0 or earlier, and after it only the rules
in `declared` run. Nobody waits for an old entry's answer, so only its effect on the table matters,
and not its messages.
"""

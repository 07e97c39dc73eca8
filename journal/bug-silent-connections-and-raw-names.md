# Silent connections stayed open, and item names were printed raw

**Found by** an independent, model-run test of the border.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| Twenty connections that never finished their headers kept new clients out of a node with `max_connections = 20`. | Only a body had a limit of 60 s. Headers fell under the idle limit, which was an hour. | That limit is 60 s too. | `tests/transport/test_silence.py` |
| Another site's item name with a newline shifted every later line of `dataset items`, and escape codes reached the terminal. | The command printed names as they were. | Control characters are escaped. `--json` gives the exact names. | `tests/client/test_item_names.py` |

**Cost.** A client that has been idle for a minute shakes hands again.

# A burst over the limit lost every connection

**Found by** an independent test of what the code assumes about its libraries.

**How it showed.** A node stood still for a moment while 60 clients connected, at a `max_connections` of 50. It then closed all 60, without a word.

**Cause.** A node accepts all waiting connections in one turn of its loop. Each then counted all the others, including those that had just been refused.

**Fix.** Only admitted HTTPS connections count. One beyond the limit gets a handshake and status 503, which names the setting. A node refuses 64 at a time, because TLS takes memory, and just closes one that it cannot tell within 20 s.

**Test.** `test_a_burst_is_served_up_to_the_limit_and_the_rest_are_told_why_not` in `tests/transport/test_http.py`.

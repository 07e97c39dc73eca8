# A node could never catch up from a large checkpoint

- **Found by** reading the code, and shown by a test with a slow transfer.
- **It showed** as a node with an old or empty disk that never became ready.
- **Cause.** Every call of the site log had 4 s. A checkpoint that took longer was cancelled and sent again, for ever. Receipts and the marks of erased keys can make one hundreds of MB.
- **Fix.** Such a call, and the wait before the next, get a second for each 10 MB. A checkpoint no longer travels as the answer to another node's call.
- **Test.** `test_a_checkpoint_may_take_longer_than_any_other_call` in tests/sitelog/test_catching_up.py.
- **Cost.** A checkpoint that is lost on its way is sent again that much later.

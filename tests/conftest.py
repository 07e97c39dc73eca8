"""Tests run side by side, where BLAS's spinning threads make a dense reference far slower."""

import os

os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")

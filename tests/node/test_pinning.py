import os
import subprocess
import sys

import pytest


@pytest.mark.parametrize(("machine", "kernel"), [("aarch64", "ARMV8"), ("ppc64le", "None")])
def test_the_blas_kernel_is_pinned_by_architecture(machine, kernel):
    script = (
        f"import os, platform; platform.machine = lambda: {machine!r}; "
        "import farspan.node.pinning; print(os.environ.get('OPENBLAS_CORETYPE'))"
    )
    clean = {name: value for name, value in os.environ.items() if name != "OPENBLAS_CORETYPE"}
    output = subprocess.check_output([sys.executable, "-c", script], env=clean, text=True)
    assert output.strip() == kernel

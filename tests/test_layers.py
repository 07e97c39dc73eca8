"""Imports point downwards only, and the command and the nodes load no more than they need."""

import ast
import subprocess
import sys
from collections import defaultdict
from graphlib import TopologicalSorter
from pathlib import Path

import pytest

import farspan

ROOT = Path(farspan.__file__).parent

# From the bottom up. A part may import those in lower layers, never one beside or above it.
LAYERS = [
    {"errors", "cgroups", "placement", "stores"},
    {"specs", "arrays", "banding", "units", "plain"},
    {"weighting", "rescaling", "keystream", "accountant", "parameters", "compatible"},
    {"concurrency", "config", "failpoints", "heap", "steady", "threads"},
    {"disk", "supervisor"},
    {"kernels"},
    {"codec"},
    {"dataflow"},
    {"sums"},
    {"algorithm"},
    {"transport"},
    {"sitelog"},
    {"rows", "versions", "border"},
    {"scores", "exposure"},
    {"runtime"},
    {"jobs"},
    {"backup"},
    {"node", "inputs"},
    {"client"},
    {"sim", "report"},
    {"cli"},
]
HEIGHT = {part: height for height, layer in enumerate(LAYERS) for part in layer}
PURE = {
    "arrays",
    "banding",
    "placement",
    "weighting",
    "rescaling",
    "kernels",
    "codec",
    "sums",
    "algorithm",
}
IMPURE = {"asyncio", "socket", "time", "farspan.disk", "farspan.config", "farspan.failpoints"}


def imported(path):
    for node in ast.walk(ast.parse(path.read_text())):
        if isinstance(node, ast.Import):
            yield from (alias.name for alias in node.names)
        elif isinstance(node, ast.ImportFrom):
            assert not node.level, f"{path} has a relative import"
            if node.module == "farspan":
                yield from (f"farspan.{alias.name}" for alias in node.names)
            else:
                yield node.module


def imports():
    """Each import, with the file and the part that it is in. The package's facade is exempt."""
    for path in sorted(ROOT.rglob("*.py")):
        file = path.relative_to(ROOT)
        part = file.parts[0].removesuffix(".py")
        if not part.startswith("__"):
            yield from ((file, part, module) for module in imported(path))


def loaded_by(code):
    script = f"import sys; {code}; print(*sys.modules)"
    output = subprocess.run([sys.executable, "-c", script], capture_output=True, text=True)
    assert output.returncode == 0, output.stderr
    return set(output.stdout.split())


def test_imports_point_downwards():
    wrong = [
        f"{file} imports {module}"
        for file, part, module in imports()
        if module.startswith("farspan.")
        and (target := module.split(".")[1]) != part
        and HEIGHT.get(target, len(LAYERS)) >= HEIGHT[part]
    ]
    assert not wrong


def test_no_modules_import_each_other():
    graph = defaultdict(set)
    for file, _, module in imports():
        graph[".".join(("farspan", *file.with_suffix("").parts))].add(module)
    assert list(TopologicalSorter(graph).static_order())  # it raises, and names a cycle


def test_the_arithmetic_has_no_clock_or_io():
    assert not [(f, module) for f, part, module in imports() if part in PURE and module in IMPURE]


def test_nothing_is_unpickled():
    assert not [file for file, _, module in imports() if module in ("pickle", "marshal", "shelve")]


@pytest.mark.parametrize(
    ("code", "unwanted"),
    [
        ("import farspan.node.main", {"scipy.sparse", "pyarrow", "matplotlib", "typer", "rich"}),
        (
            "import farspan.cli; farspan.cli.build_app()",
            {"scipy", "pyarrow", "matplotlib", "numba", "aiohttp"},
        ),
        ("from farspan import Client", {"pyarrow", "matplotlib", "numba", "aiohttp", "typer"}),
    ],
)
def test_start_up_loads_no_heavy_library(code, unwanted):
    assert not loaded_by(code) & unwanted

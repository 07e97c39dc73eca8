"""The source lies beside this folder, but a source distribution must have a copy within it."""

import shutil
from pathlib import Path

from setuptools import find_namespace_packages, setup
from setuptools.command.sdist import sdist

SOURCE = "src" if Path("PKG-INFO").exists() else "../src"


class WithSource(sdist):
    def make_release_tree(self, base_dir: str, files: list[str]) -> None:
        super().make_release_tree(base_dir, [name for name in files if not name.startswith(SOURCE)])
        skipped = shutil.ignore_patterns("__pycache__", "*.egg-info")
        shutil.copytree(SOURCE, Path(base_dir, "src"), ignore=skipped, dirs_exist_ok=True)


setup(
    package_dir={"": SOURCE},
    packages=find_namespace_packages(SOURCE, include=["farspan", "farspan.*"]),
    cmdclass={"sdist": WithSource},
)

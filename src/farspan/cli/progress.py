"""Live progress on standard error: bars at a terminal, and a line for each step in a log."""

import sys
import threading
from typing import Self

from farspan.cli.common import note, printable


class Steps:
    """A step is announced when first shown, and again in a log when its text changes."""

    def __init__(self, quiet: bool = False) -> None:
        self._quiet = quiet
        self._texts: dict[str, str] = {}
        self._lock = threading.Lock()
        self._bars = None
        if sys.stderr.isatty() and not quiet:
            from rich.console import Console
            from rich.progress import BarColumn, Progress, TextColumn, TimeElapsedColumn

            self._bars = Progress(
                TextColumn("{task.description}", markup=False),
                BarColumn(20),
                TimeElapsedColumn(),
                TextColumn("{task.fields[text]}", markup=False),
                console=Console(stderr=True),
            )

    def __enter__(self) -> Self:
        if self._bars is not None:
            self._bars.start()
        return self

    def __exit__(self, *_: object) -> None:
        if self._bars is not None:
            self._bars.stop()

    def show(self, step: str, share: float, text: str = "") -> None:
        with self._lock:
            if self._bars is not None:
                if step not in self._texts:
                    self._bars.add_task(step, total=1.0, text="")
                task = next(task for task in self._bars.tasks if task.description == step)
                self._bars.update(task.id, completed=share, text=printable(text))
            elif self._texts.get(step) != text and not self._quiet:
                note(f"{step}: {text}" if text else step)
            self._texts[step] = text

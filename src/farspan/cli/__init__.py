"""The ``farspan`` command. Each module below has an ``app`` with its commands."""

import importlib
import os
import sys
from typing import Annotated

import typer

from farspan.cli.common import note, print_json
from farspan.cli.signals import Signalled
from farspan.cli.startup import tune_for_files
from farspan.errors import FarspanError
from farspan.transport.api import Failure

MODULES = [
    "demo",
    "fit",
    "sim",
    "ingest",
    "nightly",
    "rows",
    "erasures",
    "audit",
    "deploy",
    "sites",
    "backups",
    "exposure",
    "credentials",
    "versions",
    "scores",
    "models",
    "jobs",
    "status",
]


def _print_release(asked: bool) -> None:
    if asked:
        from importlib import metadata

        print(f"farspan {metadata.version('farspan')}")
        raise typer.Exit


def _common_options(
    _: Annotated[
        bool, typer.Option("--version", callback=_print_release, help="Print the release.")
    ] = False,
) -> None:
    pass


def build_app(modules: list[str] = MODULES) -> typer.Typer:
    app = typer.Typer(
        help="Principal components of a sparse matrix whose rows stay at distant sites.",
        no_args_is_help=True,
        add_completion=False,
        pretty_exceptions_enable=False,
        rich_markup_mode=None,
    )
    app.callback()(_common_options)
    for name in modules:
        app.add_typer(importlib.import_module(f"farspan.cli.{name}").app)
    return app


def main(arguments: list[str] | None = None) -> None:
    """Run a command. Exit code 75 asks a scheduler to retry; after any other, that is no use."""
    own_process, modules = arguments is None, MODULES
    arguments = sys.argv[1:] if arguments is None else arguments
    if arguments[:1] in (["fit"], ["ingest"], ["nightly"]):  # large files, and a quick start
        modules = arguments[:1]
        if own_process:
            tune_for_files()
    try:
        build_app(modules)(arguments, prog_name="farspan")
    except Signalled as signalled:
        os._exit(signalled.exit_code)  # `sys.exit` would wait for threads that retry stopped nodes
    except FarspanError as error:
        if "--json" in arguments:
            print_json(Failure.of(error))
        note(f"farspan: {error}")
        sys.exit(error.exit_code)
    except OSError as error:
        note(f"farspan: {error}")
        sys.exit(FarspanError.exit_code)

"""Commands that set a site up on real machines."""

from pathlib import Path
from typing import Annotated

import typer

from farspan.cli.common import JsonOption, show
from farspan.config import FederationConfig, read_file

app = typer.Typer()
site_app = typer.Typer(help="Set a site up.", no_args_is_help=True)
app.add_typer(site_app, name="site")

ConfigArgument = Annotated[Path, typer.Argument(help="The federation's configuration file.")]


@site_app.command("init")
def init(config: ConfigArgument, site: str, as_json: JsonOption = False) -> None:
    """Make the site's authority, and a key for each node that has none."""
    from farspan.transport.authority import Authority

    created = Authority(read_file(config, FederationConfig), config.parent, site).set_up()
    show(created, as_json, "\n".join(f"wrote {path}" for path in created) or "nothing was missing")

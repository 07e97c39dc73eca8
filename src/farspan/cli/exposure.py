"""`farspan exposure`."""

from typing import Annotated

from typer import Option, Typer

from farspan.cli.common import JsonOption, ProfileOption, connect, show
from farspan.client.operator import OperatorClient
from farspan.errors import BadInput

app = Typer()
exposure_app = Typer(help="This site's privacy budget. `farspan status` shows what is spent.")
app.add_typer(exposure_app, name="exposure", no_args_is_help=True)


@exposure_app.command()
def renew(
    dataset: str,
    yes: Annotated[bool, Option("--yes", help="Accept that its rows show more.")] = False,
    profile: ProfileOption = None,
    as_json: JsonOption = False,
) -> None:
    """Give a dataset its whole exposure budget again, at this site."""
    if not yes:
        raise BadInput(
            f"the other sites keep what they have seen, so the rows now in dataset {dataset} "
            "will have shown more than the limit allows; add --yes to accept that"
        )
    standing = OperatorClient(connect(profile)).renew_exposure(dataset)
    show(standing, as_json, f"dataset {dataset}: {standing or 'the open policy has no budget'}")

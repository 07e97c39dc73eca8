"""`farspan model`."""

import contextlib
import math
from typing import Annotated

import typer
from typer import Option

from farspan.cli.common import JsonOption, ProfileOption, connect, show, table
from farspan.cli.options import (
    PRIVACY_COST_HELP,
    ROW_BOUND_HELP,
    Group,
    WeightingOptions,
    checked,
    grouped,
)
from farspan.client.jobs import JobsClient
from farspan.errors import BadInput
from farspan.jobs.api import LIMITS, ModelStatus
from farspan.specs import MAX_PRIVACY_COST, ModelSpec

app = typer.Typer()
model_app = typer.Typer(help="Create, list, change and delete models.", no_args_is_help=True)
app.add_typer(model_app, name="model")


def _limits(
    max_privacy_cost: Annotated[
        str | None,
        Option(metavar="SHARE", help=f"{PRIVACY_COST_HELP} A new model has {MAX_PRIVACY_COST}."),
    ] = None,
    max_drift: Annotated[
        str | None,
        Option(
            metavar="SHARE|none",
            help="Hold a version back if the variance along any direction has changed since its "
            "parent by more than this share of the first component's.",
        ),
    ] = None,
    max_row_change: Annotated[
        str | None,
        Option(
            metavar="SHARE|none",
            help="Hold a version back if any site's rows have changed in number by more than this "
            "share since its parent.",
        ),
    ] = None,
    row_bound: Annotated[str | None, Option(metavar="LENGTH|none", help=ROW_BOUND_HELP)] = None,
    min_sites: Annotated[
        str | None,
        Option(
            metavar="N|none",
            help="Serve a version that lacks sites if it has this many, and let `nightly` go on "
            "without the others at its deadline. Each remaining site must still consent.",
        ),
    ] = None,
) -> dict[str, float | None]:
    """Those that are given."""
    return {name: _limit(name, text) for name, text in locals().items() if text is not None}


def _limit(name: str, text: str) -> float | None:
    if text == "none":
        return None
    if name == "min_sites":
        if not text.isdecimal():
            raise BadInput(f"{name} is {text!r}, which is not a number of sites such as 5")
        return int(text)
    with contextlib.suppress(ValueError):
        if math.isfinite(share := float(text)):
            return share
    raise BadInput(f"{name} is {text!r}, which is not a number such as 0.05")


LimitOptions = Annotated[dict[str, float | None], Group(_limits)]


@model_app.command("create")
@grouped
def create_model(
    name: str,
    dataset: Annotated[str, Option(help="A dataset that this site knows.")],
    k: Annotated[int, Option("-k", help="The number of components.")],
    weighting: WeightingOptions,
    limits: LimitOptions,
    wait: Annotated[bool, Option(help="Wait until every site has the model.")] = True,
    profile: ProfileOption = None,
    as_json: JsonOption = False,
) -> None:
    """Create a model at every site. This site becomes its home."""
    client = JobsClient(connect(profile))
    spec = checked(ModelSpec, name=name, dataset=dataset, k=k, weighting=weighting, **limits)
    status = client.create_model(spec)
    if wait:
        status = client.wait_declared(name)
    show(status, as_json, _models([status]))


@model_app.command("set")
@grouped
def set_limits(
    name: str,
    limits: LimitOptions,
    profile: ProfileOption = None,
    as_json: JsonOption = False,
) -> None:
    """Change a model's limits for later jobs. Run this at the site that created it."""
    status = JobsClient(connect(profile)).set_limits(name, **limits)
    show(status, as_json, _models([status]))


@model_app.command("delete")
def delete_model(
    name: str,
    yes: Annotated[bool, Option("--yes", help="Confirm the loss of its versions.")] = False,
    profile: ProfileOption = None,
    as_json: JsonOption = False,
) -> None:
    """Delete a model and its versions at every site. Run this at the site that created it."""
    if not yes:
        raise BadInput(f"every site's readers would lose model {name} for good; if so, pass --yes")
    show(JobsClient(connect(profile)).delete_model(name), as_json, f"deleted model {name}")


@model_app.command("list")
def list_models(profile: ProfileOption = None, as_json: JsonOption = False) -> None:
    """List the models that this site knows."""
    models = JobsClient(connect(profile)).models()
    show(models, as_json, _models(models))


def _models(models: list[ModelStatus]) -> str:
    rows: list[list[object]] = []
    for status in models:
        spec = status.model.spec
        notes = [f"still being sent to {site}" for site in status.pending_sites]
        notes += [f"{site} rejects it: {cause}" for site, cause in status.conflicts.items()]
        steps = str(spec.weighting)
        values = {limit: getattr(spec, limit) for limit in LIMITS}
        limits = ", ".join(f"{limit} {v:g}" for limit, v in values.items() if v is not None)
        home = status.model.home
        rows.append([spec.name, spec.dataset, spec.k, steps, home, limits, "; ".join(notes)])
    return table(["model", "dataset", "k", "weighting", "home", "limits", ""], rows)

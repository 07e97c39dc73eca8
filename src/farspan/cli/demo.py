"""`farspan demo`: six sites, thin links, generated users, and a check against exact PCA."""

import os
import tempfile
from pathlib import Path
from typing import Annotated

import typer
from typer import Option

from farspan.cli.common import JsonOption, show
from farspan.cli.fit import NAME, NewFolder, fit_and_export, summary
from farspan.cli.options import grouped
from farspan.cli.progress import Steps
from farspan.cli.sim import ShapeOptions
from farspan.errors import BadInput, FarspanError
from farspan.jobs.api import JobRequest
from farspan.specs import ModelSpec

ROWS, COLUMNS, ROW_LENGTH, K = 80_000, 12_000, 50, 32

app = typer.Typer()


@app.command()
@grouped
def demo(
    *,
    out: Annotated[Path | None, Option(metavar="DIR", help="Keep the result here.")] = None,
    picture: Annotated[
        Path | None, Option(metavar="FILE.png", help="Draw the result beside the exact answer.")
    ] = None,
    shape: ShapeOptions,
    folder: NewFolder = None,
    as_json: JsonOption = False,
) -> None:
    """Compute principal components across six simulated sites, and check them."""
    # The check has its own threads. Those of BLAS spin, which on a busy machine is far slower.
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    import numpy as np

    from farspan.client.export import make_output_folder
    from farspan.inputs.arrays import open_matrix
    from farspan.inputs.generate import Recipe, matrix
    from farspan.report.accuracy import bounded, check, exact_pca
    from farspan.sim.fitting import read_inputs

    if picture and picture.suffix != ".png":
        raise BadInput(f"--picture is {picture}; its name must end in .png")
    with Steps(quiet=as_json) as steps, tempfile.TemporaryDirectory() as scratch:
        steps.show("generating", 0.0, words := "users with regional tastes, at six uneven sites")
        recipe = Recipe(ROWS, COLUMNS, ROW_LENGTH)
        matrices = [matrix(recipe, site) for site in range(recipe.sites)]
        inputs = read_inputs([[open_matrix(rows)] for rows in matrices], K, None, None)
        steps.show("generating", 1.0, words)
        model = ModelSpec(name=NAME, dataset=NAME, k=K)
        result = out or Path(scratch)
        manifest = fit_and_export(
            inputs, model, JobRequest(model=NAME), shape, folder, result, steps
        )
        steps.show("checking", 0.0, words := "exact PCA of the pooled rows, which no site could do")
        names = ("components", "explained_variance", "mean")
        components, variances, mean = (np.load(result / f"{name}.npy") for name in names)
        matrices = list(bounded(matrices, (manifest["privacy"] or {}).get("row_bound")))
        truth = exact_pca(matrices, K)
        cost = manifest["quality"]["privacy_cost"]
        accuracy = check(matrices, components, variances, mean, truth, privacy_cost=cost)
        steps.show("checking", 1.0, words)
    if picture:
        from farspan.report.picture import draw

        make_output_folder(picture.parent)
        draw(picture, matrices, components, manifest, truth)
    text = f"\n{summary(manifest)}\nAgainst exact PCA, it {accuracy}."
    show({"manifest": manifest, "accuracy": accuracy}, as_json, text)
    if not accuracy.passes:
        raise FarspanError("the result misses the accuracy contract")

"""What scikit-learn asks of a fitted transformer, without depending on it."""

import sys
from abc import ABC, abstractmethod
from importlib import import_module
from typing import Any, Self

import numpy as np
from numpy.typing import NDArray

from farspan.errors import BadInput

Doubles = NDArray[np.float64]

_OUTPUTS = ("default", "pandas", "polars")


class FittedTransformer(ABC):
    """Behaves as if frozen: fitting changes nothing, and a clone shares the version."""

    n_components_: int
    _output: str | None = None  # None follows scikit-learn's configuration

    @abstractmethod
    def _transform(self, rows: Any, pad: bool = False) -> Doubles: ...

    @abstractmethod
    def _row_labels(self, rows: Any) -> Any:
        """The pandas index of the result, or None for 0, 1, 2 and so on."""

    def transform(self, rows: Any, *, pad: bool = False) -> Any:
        """The float64 scores (rows, k), after the model's weighting and centring.

        With `pad`, a matrix may lack the last columns, as from before those items were added.
        """
        scores, sklearn = self._transform(rows, pad), sys.modules.get("sklearn")
        output = self._output or (sklearn and sklearn.get_config()["transform_output"])
        if output == "pandas":
            names = self.get_feature_names_out()
            return import_module(output).DataFrame(scores, self._row_labels(rows), names)
        if output == "polars":
            names = self.get_feature_names_out()
            return import_module(output).DataFrame(scores, list(names), orient="row")
        return scores

    def set_output(self, *, transform: str | None = None) -> Self:
        """Have `transform` return an array ("default"), or a "pandas" or "polars" frame."""
        if transform not in (None, *_OUTPUTS):
            raise BadInput(f"transform is {transform!r}, but must be one of {', '.join(_OUTPUTS)}")
        self._output = transform or self._output
        return self

    def fit(self, rows: Any = None, y: Any = None) -> Self:
        """Does nothing, since only a job makes a version."""
        return self

    def fit_transform(self, rows: Any, y: Any = None) -> Any:
        return self.transform(rows)

    def get_feature_names_out(self, input_features: Any = None) -> NDArray[np.object_]:
        return np.array([f"pca{i}" for i in range(self.n_components_)], object)

    def get_params(self, deep: bool = True) -> dict[str, Any]:
        return {}

    def set_params(self, **parameters: Any) -> Self:
        if parameters:
            raise BadInput(f"a version is fixed, so {min(parameters)} cannot be set")
        return self

    def __sklearn_clone__(self) -> Self:
        clone = object.__new__(type(self))  # `copy` would go by the pickle, and download it all
        vars(clone).update(vars(self))
        return clone

    def __sklearn_is_fitted__(self) -> bool:
        return True

    def __sklearn_tags__(self) -> Any:
        from sklearn.utils import InputTags, Tags, TargetTags, TransformerTags

        return Tags(
            estimator_type=None,
            target_tags=TargetTags(required=False),
            transformer_tags=TransformerTags(),
            input_tags=InputTags(sparse=True, dict=True),
        )

"""What scikit-learn asks of a fitted transformer, without depending on it."""

from abc import ABC, abstractmethod
from typing import Any, Self

import numpy as np
from numpy.typing import NDArray

from farspan.errors import BadInput


class FittedTransformer(ABC):
    """Behaves as if frozen: fitting changes nothing, and a clone is the object itself."""

    n_components_: int

    @abstractmethod
    def transform(self, rows: Any) -> NDArray[np.float64]: ...

    def fit(self, rows: Any = None, y: Any = None) -> Self:
        """Does nothing, since only a job makes a version."""
        return self

    def fit_transform(self, rows: Any, y: Any = None) -> NDArray[np.float64]:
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
        return self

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

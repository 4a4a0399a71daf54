"""Makes NumPy fail where it would otherwise differ in silence from a native one."""

import sys
from collections.abc import Callable
from functools import wraps
from typing import Any

from . import _failures, _watch


def adapt(numpy: Any, on_entropy: Callable[..., None]) -> None:
    numpy.random.bit_generator.randbits = on_entropy
    _watch.let_change(numpy.random.mtrand._rand)
    unseed()
    numpy.core.arrayprint.first_options = dict(numpy.core.arrayprint._format_options)
    linalg = numpy.linalg.linalg
    numpy.linalg.svd = linalg.svd = _without_nans(linalg.svd, numpy)
    numpy.seterr = _without_traps(numpy.seterr)
    numpy.errstate.__init__ = _without_traps(numpy.errstate.__init__)


def unseed() -> None:
    """The interpreter's copy of the generator fails when it is to go on from these zeros."""
    if numpy := sys.modules.get("numpy"):
        numpy.random.set_state(("MT19937", numpy.zeros(624, "uint32"), 624))


def _without_traps(setter: Callable[..., Any]) -> Callable[..., Any]:
    @wraps(setter)
    def checked(*args: Any, **kwargs: Any) -> Any:
        modes = [it for it in (*args, *kwargs.values()) if isinstance(it, str)]
        if {"raise", "call"} & {*modes} and _failures.is_jobs(sys._getframe(1).f_code):
            _failures.fail_here(
                "NumPy cannot notice floating-point errors on the grid: test with numpy.isfinite"
            )
        return setter(*args, **kwargs)

    return checked


def _without_nans(svd: Callable[..., Any], numpy: Any) -> Callable[..., Any]:
    """Newer versions of LAPACK check this, and the bundled one goes on."""

    @wraps(svd)
    def checked(a: Any, *args: Any, **kwargs: Any) -> Any:
        values = numpy.asarray(a)
        if values.dtype.kind in "fc" and numpy.isnan(values).any():
            raise numpy.linalg.LinAlgError("SVD did not converge")
        return svd(a, *args, **kwargs)

    return checked

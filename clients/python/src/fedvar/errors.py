"""The exceptions of the client."""

from __future__ import annotations

from typing import TYPE_CHECKING, Any

if TYPE_CHECKING:
    from fedvar.results import Result


class FedvarError(Exception):
    """The base class of all exceptions in this package."""


class ApiError(FedvarError):
    """The service refused a request. `code` is the API's error code, such as `no_coverage`."""

    def __init__(self, status: int, code: str, message: str) -> None:
        super().__init__(status, code, message)
        self.status = status
        self.code = code
        self.message = message

    def __str__(self) -> str:
        return f"{self.message} ({self.code})"


class UnavailableError(FedvarError):
    """No coordinator answered within `retry_timeout_s`."""


class QueryFailedError(FedvarError):
    """An acknowledged query failed or was cancelled."""


class PartialResultError(FedvarError):
    """Some sites could not be read. `result` holds the answer over the others."""

    def __init__(self, result: Result) -> None:
        super().__init__(result)
        self.result = result
        self.incomplete_sites = result.incomplete_sites

    def __str__(self) -> str:
        reasons = "; ".join(f"{site['id']}: {site['reason']}" for site in self.result.sites if site.get("reason"))
        return f"the answer is partial ({reasons}); pass allow_partial=True to accept it"


class PartialAnnotationError(FedvarError):
    """Some sites could not be read. `frame` holds the totals of the others, and marks the affected rows."""

    def __init__(self, frame: Any, incomplete_reasons: dict[str, str]) -> None:
        super().__init__(frame, incomplete_reasons)
        self.frame = frame
        self.incomplete_reasons = incomplete_reasons
        self.incomplete_sites = sorted(incomplete_reasons)

    def __str__(self) -> str:
        reasons = "; ".join(f"{site}: {reason}" for site, reason in self.incomplete_reasons.items())
        return f"the annotation is partial ({reasons}); pass allow_partial=True to accept it"


class UnknownAnswerError(FedvarError, ValueError):
    """An answer that is neither present nor absent was used as a Boolean."""

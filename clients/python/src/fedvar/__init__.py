"""Client of fedvar, a federated genomic variant query service."""

from fedvar.client import Client, QueryOptions
from fedvar.errors import (
    ApiError,
    FedvarError,
    PartialAnnotationError,
    PartialResultError,
    QueryFailedError,
    UnavailableError,
    UnknownAnswerError,
)
from fedvar.results import Answer, Progress, Result, Row

__all__ = [
    "Answer",
    "ApiError",
    "Client",
    "FedvarError",
    "PartialAnnotationError",
    "PartialResultError",
    "Progress",
    "QueryFailedError",
    "QueryOptions",
    "Result",
    "Row",
    "UnavailableError",
    "UnknownAnswerError",
]

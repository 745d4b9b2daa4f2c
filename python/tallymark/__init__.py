"""A client for analysts. It needs only the standard library; data frames need pandas."""

from .client import Answer, Answers, Client, Refused, Unavailable

__all__ = ["Answer", "Answers", "Client", "Refused", "Unavailable"]

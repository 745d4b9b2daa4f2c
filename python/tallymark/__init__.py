"""A client for analysts. It needs only the standard library; data frames need pandas."""

from .client import Answer, Answers, Client, Expired, Incomplete, Refused, Superseded, Unavailable

__all__ = ["Answer", "Answers", "Client", "Expired", "Incomplete", "Refused", "Superseded", "Unavailable"]

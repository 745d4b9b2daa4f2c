"""A client for analysts. It needs only the standard library; data frames need pandas."""

from .client import Answer, Answers, Caveat, Client, Expired, Incomplete, Refused, Superseded, Unavailable

__all__ = ["Answer", "Answers", "Caveat", "Client", "Expired", "Incomplete", "Refused", "Superseded", "Unavailable"]

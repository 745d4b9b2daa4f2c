"""A client for analysts, and for those who keep references. It needs only the standard library; data frames need pandas."""

from .client import Answer, Answers, Caveat, Client, Expired, Incomplete, Refused, Superseded, Unavailable
from .reference import Reference

__all__ = ["Answer", "Answers", "Caveat", "Client", "Expired", "Incomplete", "Reference", "Refused", "Superseded", "Unavailable"]

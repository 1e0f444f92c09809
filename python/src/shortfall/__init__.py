"""A client for the Shortfall margin engine. See docs/python-client.md."""

from shortfall.answer_stream import AnswerStream, AnswerUpdate
from shortfall.answers import Ack, Answer, AnswerList, Forecast, Margin, Reason
from shortfall.client import Client
from shortfall.errors import Rejected, ShortfallError, Unavailable
from shortfall.events import Changed, Event, Gap, Heartbeat, Listed
from shortfall.feed import Feed
from shortfall.stream import Stream

__all__ = [
    "Ack",
    "Answer",
    "AnswerList",
    "AnswerStream",
    "AnswerUpdate",
    "Changed",
    "Client",
    "Event",
    "Feed",
    "Forecast",
    "Gap",
    "Heartbeat",
    "Listed",
    "Margin",
    "Reason",
    "Rejected",
    "ShortfallError",
    "Stream",
    "Unavailable",
]

"""The calls of an analyst, at whichever tally node answers."""

from __future__ import annotations

import collections
import contextlib
import copy
import datetime
import http.client
import inspect
import itertools
import json
import pathlib
import ssl
import time
import urllib.error
import urllib.parse
import urllib.request
import warnings
from collections.abc import Iterable
from typing import Any

from ._subscribing import CaveatWatch, Seen

EPOCH = datetime.datetime(1970, 1, 1, tzinfo=datetime.timezone.utc)
YEAR_2000 = 946_684_800_000

# A node says something on every stream at least every 15 s, and explains a row within 120 s.
SILENCE_SECONDS = 45
WHY_SECONDS = 130
# A node that is cut off still sends keep-alives, so one that has had no news for this long is left.
QUIET_SECONDS = 9
# How long a reading of pages waits for a node that is neither cut off nor behind.
CATCH_UP_SECONDS = 10
# While progress comes on each second, a node that is silent for this long is left.
OVERDUE_SECONDS = 1.1
QUESTION_TRIES = 3


class Answer(collections.namedtuple("Answer", "relation row seal")):
    """A final answer. Its row is a dict, with times in milliseconds since 1970.

    `version` is that of the program which gave it. `catch_up` says that it was final before that
    version began, and comes because the version before could still have been waiting on it.
    """

    version: int = 1
    catch_up: bool = False


class Refused(Exception):
    """A node understood the call and said no. `problem` has its reply."""

    def __init__(self, problem, etag=None):
        super().__init__(problem.get("detail"))
        self.problem = problem
        self.status = problem.get("status")
        self.etag = etag


class Unavailable(Exception):
    """No node gave a whole reply in time. It is safe to make the call again."""


class Superseded(Exception):
    """A try got no reply, and then somebody else changed the program. This change may have come first."""


class Incomplete(UserWarning):
    """The answers are right, but some are missing, or they leave out the facts of a lost site."""


class Caveat(UserWarning):
    """The answers are complete, but the compiler warned of their rules, or a rule skipped results with no value."""


class Expired(Exception):
    """A subscriber fell so far behind that the answers up to `through` are gone."""

    def __init__(self, through):
        super().__init__(f"the answers up to {through} have expired, and some may have been missed")
        self.through = through


class Answers(list):
    """The answers that were asked for, which are complete through the time `through`.

    These say what is left out, and are None otherwise: `start` (earlier answers), `since` (earlier
    facts), `expired_through`, `suspended` (the reason), `written_off` (the lost depots) and `behind`
    (each node that replied was cut off or behind).

    `complete_from` has, for each output that a replacement added, the time after which it has all rows.

    `warnings` are the compiler's, about the rules. `undefined_results` is how often an expression had no
    value, so that a rule skipped something, or None if the fleet could not tell.

    Of a question, `unreached` lists the silent sites that it went without, and `waiting` counts the rows
    that wait for a time after its end.
    """

    def __init__(self, outputs, through):
        super().__init__()
        self.outputs = outputs
        self.through = through
        self.start = self.since = self.expired_through = self.suspended = self.written_off = None
        self.behind = None
        self.complete_from: dict[str, int] = {}
        self.unreached: list[str] | None = None
        self.waiting: int | None = None
        self.warnings: list[str] = []
        self.undefined_results: int | None = None

    def frame(self, relation=None):
        """One output as a pandas DataFrame, with times in UTC."""
        import pandas

        if relation is None and len(self.outputs) != 1:
            raise ValueError("name one of the outputs: " + ", ".join(self.outputs))
        relation = relation or next(iter(self.outputs))
        rows = [answer.row for answer in self if answer.relation == relation]
        types = {"symbol": "string", "unsigned": "uint64", "float": "float64"}
        columns = {}
        for column in self.outputs[relation]:
            values = pandas.Series([row[column["name"]] for row in rows], dtype="object")
            values = values.astype(types.get(column["type"], "int64"))
            if column["type"] == "time":
                values = values.astype("datetime64[ms]").dt.tz_localize("UTC")
            columns[column["name"]] = values
        return pandas.DataFrame(columns)


class Client:
    """A call that gets no reply goes to the next node, for `patience` seconds."""

    def __init__(self, urls: str | list[str], token: str, authority: str | None = None, patience: float = 120) -> None:
        """`authority` is the text of the fleet's authority.pem, if it has TLS of its own."""
        self._urls = collections.deque([urls] if isinstance(urls, str) else urls)
        self._token = token
        self._tls = ssl.create_default_context(cadata=authority)
        self._patience = patience

    @classmethod
    def from_cluster(cls, path):
        """With the nodes and the analysts' token of a cluster.json, or of its directory."""
        path = pathlib.Path(path)
        cluster = json.loads((path / "cluster.json" if path.is_dir() else path).read_text())
        urls = [node["url"] for node in cluster["nodes"] if node["role"] == "tally"]
        return cls(urls, cluster["analyst_token"], cluster.get("authority"))

    def deploy(self, name, source, start=None, since=None, priority=None, readers=None):
        """Starts a program, and returns its analysis. `readers` is as for `set_readers`."""
        query = {"start": _time(start), "since": _time(since), "priority": priority}
        if readers is not None:
            query["readers"] = _groups(readers) or ""
        return self._call("PUT", _program(name), query, source)

    def delete(self, name):
        try:
            self._call("DELETE", _program(name))
        except Refused as refusal:
            # An attempt whose reply was lost may have deleted it.
            if refusal.status != 404:
                raise

    def set_readers(self, name: str, groups: Iterable[str] | None) -> None:
        """Lets only these groups, its author and admins read a program. None opens it to all."""
        self._call("PUT", _program(name) + "/readers", None, json.dumps({"groups": _groups(groups)}),
                   tagged=_program(name))

    def grant(self, relation: str, groups: Iterable[str] | None) -> None:
        """The same for a stream or a static relation, and for all that reads it. For an admin."""
        path = "/v1/grants/" + urllib.parse.quote(relation, safe="")
        self._call("PUT", path, None, json.dumps({"groups": _groups(groups)}))

    def grants(self) -> dict[str, list[str]]:
        """The groups that may read each stream or static relation that is restricted."""
        return {one["name"]: one["groups"] for one in self._call("GET", "/v1/grants")["grants"]}

    def put_module(self, name: str, source: str) -> Any:
        """Stores a module, or its next version. Programs keep the one they have until they are replaced."""
        return self._call("PUT", _module(name), None, source)

    def module(self, name: str) -> Any:
        """A module's `source`, `version` and `dependents`."""
        return self._call("GET", _module(name))

    def modules(self) -> Any:
        """The `name`, `version` and `author` of each module."""
        return self._call("GET", "/v1/modules")["modules"]

    def ask(self, source, start=None, through=None, since=None, as_of=None, partial=False, waiting=True):
        """Runs a program once over history. It returns all of its answers, or raises.

        With `as_of`, which is a time or "closed", negations and aggregates need no bound. With `partial`
        it does not wait for silent depots, and warns of those that are `unreached`. `waiting=False` spares the
        second run that counts the rows which still wait.
        """
        query = {"start": _time(start), "through": _time(through), "since": _time(since),
                 "as_of": as_of if as_of == "closed" else _time(as_of), "partial": "true" if partial else None,
                 "waiting": None if waiting else "false"}
        for _ in range(QUESTION_TRIES):
            try:
                with self._open("POST", "/v1/ask", dict(query, progress="true"), source) as reply:
                    answers = _read_question(reply)
                if not waiting or answers.unreached:
                    answers.waiting = None
                for name, asked in (("start", start), ("since", since)):
                    if getattr(answers, name) not in (None, _millis(asked)):
                        _warn(f"facts have expired, so the question's `{name}` is {getattr(answers, name)}")
                if answers.unreached:
                    _warn("there may be more answers, since these did not reply: " + ", ".join(answers.unreached))
                _warn_of_write_off(answers.written_off)
                _warn_of_caveats(answers)
                return answers
            except (OSError, http.client.HTTPException) as error:
                last = error
        raise Unavailable(f"the question broke off: {last}")

    def answers(self, name, relation=None, where=()):
        """A program's answers so far. `where` has conditions such as "depot=d007"."""
        query = {"relation": relation, "where": [where] if isinstance(where, str) else list(where)}
        found, seen, pages = None, set(), _Pages(self, _program(name) + "/rows", query)
        for page in pages:
            if found is None:
                found = Answers({}, None)
                origin = page.get("origin")
            if page.get("origin") != origin:
                raise Refused({"status": 410, "detail": "Another program now has this name."})
            outputs = page.get("outputs", {})
            found.outputs.update({relation: outputs[relation]} if relation else outputs)
            for member in ("through", "expired_through", "suspended", "written_off", "complete_from"):
                setattr(found, member, page.get(member, getattr(found, member)))
            for answer in map(_answer, page["answers"]):
                if _identity(answer) not in seen:
                    seen.add(_identity(answer))
                    found.append(answer)
        return self._with_warnings(name, found, pages.whole)

    def current(self, name: str, relation: str | None = None, where: str | Iterable[str] = ()) -> Answers:
        """The tuples of an output that is a state, as they hold at the result's `through`."""
        query = {"relation": relation, "where": [where] if isinstance(where, str) else list(where), "current": "true", "limit": 10_000}
        page = first = self._listing(_program(name) + "/rows", query, SILENCE_SECONDS)
        found = Answers(page["outputs"], None)
        while True:
            found.extend(map(_answer, page["answers"]))
            if not page["more"]:
                break
            page = self._call("GET", _program(name) + "/rows", {**query, "after": page["next"]})
        for member in ("through", "suspended", "written_off"):
            setattr(found, member, page.get(member, getattr(found, member)))
        return self._with_warnings(name, found, whole=not first.get("cut_off"))

    def _listing(self, path: str, query: dict[str, Any], timeout: float) -> Any:
        """The reply of a node that is not cut off, if there is one."""
        reply = self._call("GET", path, query, timeout=timeout)
        for url in list(self._urls) if reply.get("cut_off") else ():
            one_node = copy.copy(self)
            one_node._urls, one_node._patience = collections.deque([url]), -1
            with contextlib.suppress(Refused, Unavailable):
                other = one_node._call("GET", path, query, timeout=timeout)
                if not other.get("cut_off"):
                    return other
        return reply

    def _with_warnings(self, name: str, found: Answers, whole: bool) -> Answers:
        """Warns of all that a reading of a program leaves out."""
        if found.expired_through is not None:
            _warn(f"the answers of {name} up to {found.expired_through} have expired")
        if found.suspended is not None:
            _warn(f"{name} is suspended, so later answers are missing: {found.suspended}")
        _warn_of_write_off(found.written_off)
        if not whole:
            found.behind = True
            _warn(f"answers of {name} may be missing: each tally node that replied is cut off or behind")
        described = self._description_if_served(name)
        found.warnings = described.get("cautions", [])
        found.undefined_results = described.get("meters", {}).get("undefined_results")
        _warn_of_caveats(found)
        return found

    def _description_if_served(self, name: str) -> dict[str, Any]:
        """A description needs a quorum and answers do not, so each node is asked only once."""
        for url in list(self._urls):
            one_node = copy.copy(self)
            one_node._urls, one_node._patience = collections.deque([url]), -1
            with contextlib.suppress(Refused, Unavailable):
                return dict(one_node._call("GET", _program(name), timeout=QUIET_SECONDS))
        return {}

    def held(self, name: str) -> Any:
        """The rows that depots which are behind hold back, under `held`. They are not final."""
        reply = self._listing(_program(name) + "/held", {}, timeout=WHY_SECONDS)
        if reply.get("incomplete"):
            _warn(f"{name} may hold back more rows than could be worked out")
        return reply

    def why(self, name, relation, row):
        """Why a row is an answer, or is not. The row may leave columns out."""
        body = json.dumps({"relation": relation, "row": row}, default=_time)
        return self._call("POST", _program(name) + "/why", {"time_unit": "ms"}, body=body, timeout=WHY_SECONDS)

    def subscribe(self, name, through=None):
        """Yields all answers so far and then each new one, until they are complete `through` a time.

        If its node is lost or has no news it goes on at another, and leaves out the answers that come
        again. It warns of answers that had expired before it began, and raises `Expired` if more do
        before it has had them. Each `Caveat` comes once, and may follow its answer by some seconds.
        """
        def caveats():
            described = self._description_if_served(name)
            return _caveats(described.get("cautions", []), described.get("meters", {}).get("undefined_results"))

        with contextlib.closing(Seen()) as seen:
            yield from self._follow(name, through, seen, CaveatWatch(caveats))

    def _refuse_seconds(self, through: Any, progress: int) -> None:
        """No node sees the end of a subscription, so none can refuse one that is not in milliseconds."""
        is_early = isinstance(through, (int, float)) and 0 < through < YEAR_2000 <= progress
        if is_early and self._call("GET", "/v1/schema").get("live"):
            raise ValueError("`through` lies outside the years 2000 to 2099 as milliseconds. "
                             "Give a datetime, or a string with `ms` after the number.")

    def _follow(self, name, through, seen, caveats):
        end = _millis(through)
        cursor = None
        progress = gone_at_first = -float("inf")
        written_off = None
        # Those since the last progress. A node goes on from its own cursor without reading its log.
        own_cursors = {}

        def headers(url):
            last = own_cursors.get(url, cursor)
            return {"Last-Event-ID": last} if last else {}

        rhythm = _Rhythm()
        while True:
            watchful = len(self._urls) > 1 and rhythm.steady
            timeout = OVERDUE_SECONDS if watchful else SILENCE_SECONDS
            try:
                with self._open("GET", _program(name) + "/answers", headers=headers, first_timeout=timeout) as reply:
                    url, heard = self._urls[0], time.monotonic()
                    for event in _events(reply):
                        _caution(caveats.news())
                        if "data" not in event:
                            if len(self._urls) > 1 and time.monotonic() - heard > QUIET_SECONDS:
                                break
                            continue
                        kind, data = event["event"], json.loads(event["data"])
                        if kind == "answer" and seen.add(_identity(_answer(data))):
                            yield _answer(data)
                        elif kind == "expired" and data["through"] > max(progress, gone_at_first):
                            if cursor is not None:
                                raise Expired(data["through"])
                            gone_at_first = data["through"]
                            _warn(f"the answers of {name} up to {gone_at_first} have expired")
                        elif kind == "suspended":
                            _warn(f"{name} is suspended, and gives no answers until it is resumed")
                        elif kind == "progress" and data["through"] > progress:
                            progress = data["through"]
                            own_cursors.clear()
                            rhythm.progressed()
                            if data.get("written_off") != written_off:
                                written_off = data.get("written_off")
                                _warn_of_write_off(written_off)
                            if end is not None and progress >= end:
                                self._refuse_seconds(through, progress)
                                _caution(caveats.news(last=True))
                                return
                        if "id" in event:
                            cursor = own_cursors[url] = event["id"]
                        heard = time.monotonic()
                        if len(self._urls) > 1 and rhythm.steady and not watchful:
                            # Only a new connection can be given the shorter timeout.
                            break
            except (OSError, http.client.HTTPException):
                rhythm = _Rhythm()
            if watchful or not rhythm.steady:
                self._urls.rotate(-1)

    def _call(self, method: str, path: str, query=None, body=None, timeout=SILENCE_SECONDS, tagged=None):
        def read(reply):
            with reply:
                return json.loads(reply.read() or "null")

        condition = self._condition(tagged or path, timeout) if method in ("PUT", "DELETE") else {}
        return self._open(method, path, query, body, lambda url: condition, timeout, read)

    def _condition(self, program: str, timeout: float) -> dict[str, str]:
        """Every try of a change names the state that it means, so one that arrives late undoes nothing."""
        try:
            with self._open("GET", program, {"brief": "true"}, timeout=timeout) as reply:
                tag = reply.headers.get("ETag")
        except Refused as refusal:
            # A name that holds nothing has a tag too. Any other refusal awaits the change as well.
            tag = refusal.etag
        return {"If-Match": tag} if tag else {}

    def _open(self, method: str, path: str, query=None, body=None, headers=lambda url: {},
              timeout=SILENCE_SECONDS, then=lambda reply: reply, first_timeout=None):
        given = {name: value for name, value in (query or {}).items() if value is not None}
        target = path + ("?" + urllib.parse.urlencode(given, doseq=True) if given else "")
        deadline = time.monotonic() + self._patience
        in_doubt = False
        for tries in itertools.count(1):
            request = urllib.request.Request(
                self._urls[0] + target,
                data=None if body is None else body.encode(),
                headers={"Authorization": "Bearer " + self._token, **headers(self._urls[0])},
                method=method)
            try:
                return then(urllib.request.urlopen(request, timeout=first_timeout or timeout, context=self._tls))
            except urllib.error.HTTPError as error:
                last = error.read().decode(errors="replace")
                if error.code == 412 and in_doubt:
                    raise Superseded("a try got no reply, and somebody else has since changed the program") from None
                if error.code < 500 and error.code not in (408, 429):
                    raise Refused(json.loads(last), error.headers.get("ETag")) from None
            except (OSError, http.client.HTTPException) as error:
                last = error
            in_doubt |= not isinstance(getattr(last, "reason", None), ConnectionRefusedError)
            self._urls.rotate(-1)
            # One try may outlast the whole call, and one hung node must not fail it.
            if time.monotonic() > deadline and tries >= min(2, len(self._urls)):
                raise Unavailable(f"no tally node gave a reply. The last said: {last}")
            first_timeout = None
            time.sleep(0.2)


class _Rhythm:
    """Notices that progress comes on each second, as it does while the depots close by the clock."""

    def __init__(self) -> None:
        self._last_at = -float("inf")
        self._regular_gaps = 0

    @property
    def steady(self) -> bool:
        return self._regular_gaps >= 2

    def progressed(self) -> None:
        gap = time.monotonic() - self._last_at
        if gap >= 0.5:
            self._regular_gaps = self._regular_gaps + 1 if gap < 1.5 else 0
            self._last_at = time.monotonic()


class _Pages:
    """One reading of all the answers so far. Afterwards `whole` says whether it got them all.

    A node's last page ends only what that node has, so the others are read too if it is cut off or
    behind, or if the reading began elsewhere.
    """

    def __init__(self, client, path, query):
        self._client, self._path, self._query = client, path, {**query, "limit": 10_000}
        self._visited = set()
        # The furthest progress that a node has shown. The reading is not whole before it.
        self._goal = -float("inf")
        # The most answers that a node had while it had more to give. Some run ahead of progress.
        self._most_answers = 0
        # Whether some node that is neither cut off nor behind has been read to its end.
        self._ended = False
        # For each node that had more to give, the summary of its answers, until a last page shows
        # that the reading has had them. An earlier build has none, and only its own last page does.
        self._unfinished = {}

    @property
    def whole(self):
        return self._ended and not self._unfinished

    def __iter__(self):
        yield from self._read_to_end(self._client, SILENCE_SECONDS)
        # A node that was cut off a moment ago does not know it, so after a change all are asked.
        ask_all = len(self._visited) > 1
        deadline = time.monotonic() + CATCH_UP_SECONDS
        while ask_all or not self.whole:
            for url in list(self._client._urls):
                one_node = copy.copy(self._client)
                one_node._urls, one_node._patience = collections.deque([url]), -1
                with contextlib.suppress(Refused, Unavailable):
                    yield from self._read_to_end(one_node, QUIET_SECONDS)
                if self.whole and not ask_all:
                    return
            if self.whole or time.monotonic() > deadline:
                return
            time.sleep(0.2)

    def _read_to_end(self, client, timeout):
        page = {"more": True}
        while page["more"]:
            self._query["reach"] = [summary for summary in self._unfinished.values() if summary]
            page = client._call("GET", self._path, self._query, timeout=timeout)
            node = client._urls[0]
            self._visited.add(node)
            self._query["after"] = page["next"]
            through = page.get("through", -float("inf"))
            self._goal = max(self._goal, through, page.get("node_through", through))
            if page["more"]:
                self._most_answers = max(self._most_answers, page.get("node_answers", 0))
                if "node_answers" in page:
                    self._unfinished.setdefault(node, page.get("node_summary"))
            yield page
        has_as_many = page.get("node_answers", self._most_answers) >= self._most_answers
        self._ended |= not page.get("cut_off") and through >= self._goal and has_as_many
        for other, summary in list(self._unfinished.items()):
            if (summary in page.get("reached", ())) if summary else other == node:
                del self._unfinished[other]


def _read_question(reply):
    answers = None
    for line in map(json.loads, _whole_lines(reply)):
        if "row" in line:
            answers.append(_answer(line))
        elif "question" in line:
            answers = Answers(line["question"]["outputs"], line["question"]["through"])
            answers.start, answers.since = line["question"].get("start"), line["question"].get("since")
        elif "done" in line:
            answers.unreached, answers.waiting = line.get("unreached"), line.get("waiting", 0)
            answers.written_off = line.get("written_off")
            answers.warnings = line.get("warnings", [])
            answers.undefined_results = line.get("undefined_results", 0)
            return answers
        elif "error" in line and line["error"]["status"] < 500:
            raise Refused(line["error"])
    raise ConnectionError("its answers are not complete")


def _whole_lines(reply):
    return (line.decode().rstrip("\n") for line in reply if line.endswith(b"\n"))


def _warn(text: str, category: type[Warning] = Incomplete) -> None:
    """It is shown at the first line outside this file, which is the caller's."""
    level, frame = 1, inspect.currentframe()
    while frame is not None and frame.f_globals is globals():
        level, frame = level + 1, frame.f_back
    warnings.warn(text, category, stacklevel=level)


def _caveats(cautions: list[str], undefined_results: int | None) -> dict[str, str]:
    found = {text: text for text in cautions}
    if undefined_results:
        text = "undefined results were skipped, so rows may be missing and sums short"
        found[text] = f"{text}: {undefined_results}"
    return found


def _caution(texts: Iterable[str]) -> None:
    for text in texts:
        _warn(text, Caveat)


def _warn_of_caveats(answers: Answers) -> None:
    _caution(_caveats(answers.warnings, answers.undefined_results).values())


def _warn_of_write_off(depots):
    if depots:
        _warn("the answers leave out what was lost at " + ", ".join(depots))


def _events(reply):
    """A keep-alive comes as an empty event."""
    event = {}
    for line in _whole_lines(reply):
        name, _, value = line.partition(": ")
        if name:
            event[name] = value
        elif not line:
            yield event
            event = {}


def _answer(data):
    answer = Answer(data["relation"], data["row"], data["seal"])
    answer.version = data.get("version", 1)
    answer.catch_up = data.get("catch_up", False)
    return answer


def _identity(answer):
    return answer.relation, json.dumps(answer.row)


def _program(name):
    return "/v1/programs/" + urllib.parse.quote(name, safe="")


def _module(name: str) -> str:
    return "/v1/modules/" + urllib.parse.quote(name, safe="")


def _groups(groups: Iterable[str] | None) -> list[str] | None:
    return None if groups is None else [groups] if isinstance(groups, str) else list(groups)


def _time(moment: int | float | str | datetime.datetime | None) -> int | str | None:
    """As a call takes it. A bare number stays bare, so that a wall clock can refuse one in seconds."""
    millis = _millis(moment)
    return f"{millis}ms" if isinstance(moment, (str, datetime.datetime)) else millis


def _millis(moment) -> int | None:
    """Takes milliseconds, such a number with "ms" after it, ISO 8601, or a datetime. The last two must have an offset."""
    if isinstance(moment, str) and moment.endswith("ms"):
        return int(moment[:-2])
    if isinstance(moment, str):
        moment = datetime.datetime.fromisoformat(moment.replace("Z", "+00:00"))
    if not isinstance(moment, datetime.datetime):
        return None if moment is None else int(moment)
    if moment.tzinfo is None:
        raise ValueError("a time must have its zone, as in tzinfo=datetime.timezone.utc")
    return (moment - EPOCH) // datetime.timedelta(milliseconds=1)

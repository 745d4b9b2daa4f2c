"""Callers with tokens of their own, with mistaken or hostile calls, and with drafts. Each notes what it got, and judges nothing."""
import http.client
import itertools
import json
import re
import socket
import time
from urllib.parse import urlsplit

import clients
import model
from fleet import now
from staff import query

YEAR_2099 = 4_070_908_800_000
QUIET_PROGRAM = '.decl out(at: time)\n.output out\nout(t) :- scan{at: t, route: "nowhere"}.\n'


def forbidden_calls(role, run):
    """(node, method, path, body) for calls that api.md does not allow this role. A depot's token is d000's."""
    tally, depot = run.fleet.tallies[0], "d001-a"
    fact = json.dumps({"parcel": "intruder", "depot": "d001", "at": run.clock() + 60000, "action": "hold"})
    calls = [(tally, "POST", "/v1/tokens", {"name": "intruder", "role": "admin"}), (tally, "GET", "/v1/tokens", None),
             (tally, "PUT", "/v1/retention", {"facts_ms": 60000, "answers_ms": 60000}), (tally, "PUT", "/v1/statics/tariff", "R0\t1\n"),
             (tally, "DELETE", "/v1/programs/alert", None), (tally, "DELETE", "/v1/programs/local", None),
             (tally, "PUT", "/v1/programs/local/priority", {"priority": "background"}),
             (tally, "PUT", "/v1/programs/intruder?priority=critical", QUIET_PROGRAM), (tally, "PUT", "/v1/blinding/caps", {"values": 0}),
             (depot, "GET", "/v1/facts/scan", None), (depot, "POST", "/v1/facts/customs", fact), (depot, "POST", "/v1/close", {"through": 1}),
             ("d000-a", "PUT", "/v1/clock", {"mode": "manual"}), ("d000-a", "GET", "/v1/disclosures", None),
             ("d000-a", "POST", "/v1/close", {"through": 2 ** 63 - 1})]
    if role != "analyst":
        calls += [(tally, "GET", "/v1/programs/alert/rows", None), (tally, "PUT", "/v1/programs/intruder", QUIET_PROGRAM)]
    return calls


def use_tokens(run):
    """Issues tokens, tries what each may and may not do, and revokes them or lets them expire."""
    rng, fleet = run.random("tokens"), run.fleet
    for number in itertools.count():
        if not run.staff.pause(rng, 0.2, 1):
            return
        role, expires = rng.choice(("analyst", "analyst", "monitor", "depot", "admin")), rng.choice((None, None, now() + 4000))
        body = {"name": f"person{number}", "role": role, "expires": expires, **({"depot": "d000"} if role == "depot" else {})}
        issued = run.call("issue", rng.choice(fleet.tallies), "POST", "/v1/tokens", body)
        if issued.status != 201:
            continue
        token, number_in_catalog = issued.json["token"], issued.json["id"]
        run.call("own token", rng.choice(fleet.running()), "GET", "/v1/me", token=token, expires=expires)
        for caller in ("nobody", role) if role != "admin" else ("nobody",):
            node, method, path, body = rng.choice(forbidden_calls(caller, run))
            run.call("forbidden", rng.choice(fleet.tallies) if node in fleet.tallies else node, method, path, body,
                     token=token if caller == role else "", role=caller, call=f"{method} {path}", expires=expires)
        if role == "depot" and not expires:
            run.call("mistake", rng.choice(fleet.site("d000")), "POST", "/v1/close", {"through": YEAR_2099}, token=token, mistake="a scanner's close far ahead")
        if expires:
            time.sleep(max(0, expires + 50 - now()) / 1000)
        elif not revoke(run, rng.choice(fleet.tallies), number_in_catalog, token, role):
            continue
        run.dead_tokens.append(token)
        run.call("dead token's change", rng.choice(fleet.tallies), "PUT", "/v1/programs/intruder", QUIET_PROGRAM, token=rng.choice(run.dead_tokens[-3:]))


def revoke(run, node, number, token, role):
    """An analyst has a stream open at the node that confirms the revocation."""
    link, stream = run.fleet.connect(node, 3), None
    try:
        if role == "analyst":
            link.request("GET", "/v1/programs/alert/answers", None, run.fleet.authorization(token))
            stream = link.getresponse()
    except (OSError, http.client.HTTPException):
        pass
    status = run.call("revoke", node, "DELETE", f"/v1/tokens/{number}", call=f"DELETE /v1/tokens/{number}").status
    if stream and stream.status == 200 and status == 204:
        revoked, ended = now(), False
        try:
            while not ended and now() < revoked + 6000:
                try:
                    ended = not stream.read1(1 << 16)
                except socket.timeout:
                    break
        except (OSError, http.client.HTTPException):
            ended = True
        run.record.note("revoked stream", node=node, revoked=revoked, ended=ended)
    link.close()
    return status == 204


def last_look_at_tokens(run):
    for node in run.fleet.running():
        for token in run.dead_tokens[:5] + run.dead_tokens[5:][-10:]:
            run.insist("dead token", [node], "GET", "/v1/me", token=token)
        log = run.fleet.dir / "logs" / f"{node}.audit.jsonl"
        lines = [json.loads(line) for line in log.read_text().splitlines() if line.endswith("}")] if log.exists() else []
        run.record.note("audit log", node=node, calls=sorted({line["call"] for line in lines if "call" in line}))


def mistakes(run, depot):
    """For each mistake, its call. A batch begins with a good fact, which must not be stored either."""
    def batch(**changed):
        good = {"parcel": f"M{now()}", "depot": depot, "at": run.clock() + 30000, "action": "hold"}
        return depot, "POST", "/v1/facts/customs", json.dumps(good) + "\n" + json.dumps({**good, **changed})

    def deploy(rule):
        return None, "PUT", "/v1/programs/mistake", f".decl out(x: symbol)\n.output out\n{rule}\n"

    calls = {
        "a wrong type": batch(action=7),
        "a time with no offset": batch(at="2027-01-04T09:30:00"),
        "a clock beyond 2^53": batch(at=2 ** 53 + 1),
        "a symbol of over 64 KiB": batch(action="x" * 65537),
        "another depot's fact": batch(depot="d999"),
        "an unknown parameter": (depot, "POST", "/v1/facts/customs?lat=keep", batch()[3]),
        "a seal that no node made": (None, "GET", "/v1/seals/nothing", None),
        "a cursor that no node made": (None, "GET", "/v1/programs/alert/rows?after=nothing", None),
        "a negation with no end": deploy("out(p) :- scan{parcel: p, at: t}, !{ scan{parcel: p, at: u}, t < u }."),
        "a private output": deploy("out(s) :- scan{signer: s}."),
        "65 guesses": deploy("out(r) :- scan{route: r, signer: s}, (%s)." % "; ".join(f's = "g{n}"' for n in range(65))),
        "a schema that loses a stream": (None, "PUT", "/v1/schema", model.schema(0).replace(".stream customs", ".stream costumes")),
    }
    if run.scenario.wall:
        calls["a close in the future"] = (depot, "POST", "/v1/close", {"through": YEAR_2099})
    return calls


def err(run):
    rng = run.random("mistakes")
    while not run.winding_down.wait(0.5):
        depot = rng.choice(run.depots[:-1])
        mistake, (at_depot, *call) = rng.choice(sorted(mistakes(run, depot).items()))
        if depot not in run.under_repair:
            run.call("mistake", rng.choice(run.fleet.site(depot) if at_depot else run.fleet.tallies), *call, mistake=mistake)


def repeat_calls(run):
    """Adds, replaces and removes a program, makes each call twice, and then tries what is left of it."""
    rng, staff, tallies = run.random("repeats"), run.staff, lambda: run.fleet.tallies
    for number in itertools.count():
        if not staff.pause(rng, 0.5, 1.5):
            return
        name = f"twice{number}"
        program, path = f"{name}#1", f"/v1/programs/{name}"
        texts = [model.source("missing", k, next(staff.serials)) for k in (3000, 5000)]
        options = {"priority": "background", "since": max(1, run.clock() - 20000)}
        run.insist("deploy", tallies(), "PUT", path + query(**options), texts[0], token=run.fleet.cluster["analyst_token"], program=program, source=texts[0], query=options)
        for what, text in zip(("the same program", "another program"), texts):
            run.insist("repeated", tallies(), "PUT", path + query(**options), text, what=what)
        subscriber = clients.Subscriber(run, program, "roamer")
        thread = run.spawn(subscriber.roam)
        time.sleep(2)
        before = run.insist("shown", tallies(), "GET", path).json
        start = run.clock() + rng.choice((1500, 3000))
        replaced = [run.insist("replace", tallies(), "PUT", path + query(replace="true", start=start), texts[1], program=program, source=texts[1], start=start)
                    for _ in range(2)]
        if replaced[0].status == 200:
            after = run.insist("shown", tallies(), "GET", path).json
            run.record.note("replaced twice", again=replaced[1].status, versions=[reply.json.get("version") for reply in replaced],
                            kept=[[shown.get(key) for key in ("author", "priority", "since")] for shown in (before, after)])
        time.sleep(3)
        subscriber.stopped.set()
        thread.join()
        staff.remove(program)
        for seal in [seal for holder, seal in run.seals if holder == program][:1]:
            run.call("repeated", rng.choice(tallies()), "GET", f"/v1/seals/{seal}", what="a removed program's seal")
        run.call("repeated", rng.choice(tallies()), "GET", path + "/rows", what="a removed program's rows")
        if subscriber.cursor:
            run.call("repeated", rng.choice(tallies()), "GET", f"/v1/programs/alert/rows?after={subscriber.cursor}", what="another program's cursor")


def wide_row(rng, reads_facts):
    """One long symbol in many columns."""
    columns = rng.choice((20, 200))
    doubling = ", ".join(f"a{n + 1} = cat(a{n}, a{n})" for n in range(rng.choice((10, 14, 17))))
    last = re.findall(r"(a\d+) =", doubling)[-1]
    first = "scan{route: a0}" if reads_facts else 'a0 = "wide"'
    return f".decl o({', '.join(f'c{n}: symbol' for n in range(columns))})\n.output o\no({', '.join([last] * columns)}) :- {first}, {doubling}.\n"


def attack(run):
    """An analyst and a stranger try to end a node. The other checks say whether a node ended, or anybody else was harmed."""
    rng, fleet = run.random("attacks"), run.fleet
    analyst = fleet.cluster["analyst_token"]
    for number in itertools.count():
        if not run.staff.pause(rng, 2, 5):
            return
        node, name = rng.choice(fleet.tallies), f"attack{number}"
        kind = ("empty program", "wide row of facts", "many pages", "wide row", "unread replies")[number % 5]
        if kind == "many pages":
            for thread in [run.spawn(fleet.call, node, "GET", "/v1/programs/stream/rows?limit=10000", None, 8, analyst) for _ in range(300)]:
                thread.join()
        elif kind == "unread replies":
            leave_replies_unread(fleet, node)
        else:
            source, path = "" if kind == "empty program" else wide_row(rng, "facts" in kind), f"/v1/programs/{name}"
            fleet.call(node, "POST", "/v1/drafts/trial", {"source": source}, token=analyst)
            run.insist("attack's deploy", fleet.tallies, "PUT", path, source, token=analyst, program=name)
            fleet.call(node, "PUT", f"{path}?replace=true&start={run.clock() + 10 ** 9}", source + "// again\n", token=analyst)
            time.sleep(3)
            run.insist("delete", fleet.tallies, "DELETE", path, program=name)
        run.record.note("attack", what=kind, node=node)


def leave_replies_unread(fleet, node):
    scripts = re.findall(r"/assets/[\w.-]+\.js", fleet.call(node, "GET", "/", token="").text) or ["/"]
    address, wires = urlsplit(fleet.nodes[node]["url"]), []
    try:
        for _ in range(400):
            wires.append(socket.create_connection((address.hostname, address.port), 3))
            if fleet.tls:
                wires[-1] = fleet.tls.wrap_socket(wires[-1], server_hostname=address.hostname)
            wires[-1].sendall(f"GET {scripts[0]} HTTP/1.1\r\nHost: x\r\n\r\n".encode() * 30)
        time.sleep(2)
    except OSError:
        pass
    for wire in wires:
        wire.close()


def try_a_draft(run, rng):
    shape = rng.choice([shape for shape in run.shapes if not shape.tables and not shape.revision])
    k, begin, facts = rng.choice(shape.choices), run.begin + rng.randrange(60000), {"scan": [], "dispatch": [], "customs": []}
    for stream, fact in itertools.chain(*run.facts.values()):
        if stream in facts and begin <= fact.at < begin + 5000 and not fact.parcel.startswith("GHOST"):
            facts[stream].append({column: value for column, value in fact._asdict().items() if column != "weight"})
    body = {"source": model.source(shape.name, k, 0), "facts": facts}
    run.call("trial", rng.choice(run.fleet.tallies), "POST", "/v1/drafts/trial", body, shape=shape.name, k=k, facts=facts)


def listen_for_silence(run):
    """Notes the longest silence of a stream that has nothing to say."""
    rng = run.random("listener")
    while not run.winding_down.wait(0.5):
        node = rng.choice(run.fleet.tallies)
        link, heard, longest = run.fleet.connect(node, 16), None, 0
        try:
            link.request("GET", "/v1/programs/alert/answers?where=depot=nowhere", None, run.fleet.authorization())
            reply = link.getresponse()
            begun = heard = now()
            while reply.status == 200 and now() < begun + 20000 and reply.readline():
                heard, longest = now(), max(longest, now() - heard)
        except socket.timeout:
            longest = now() - heard if heard else 0
        except (OSError, http.client.HTTPException):
            pass
        link.close()
        if heard and longest:
            run.record.note("listened", node=node, begun=begun, longest=longest)

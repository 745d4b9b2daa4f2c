"""Programs to try: the benchmark's shapes, those with a slip of the pen, and random ones of the kinds that planners rewrite."""

import random
import re
from pathlib import Path

from journeys import DEPOTS, REGIONS, ROUTES, STATUSES

SLIPS = [
    (" < ", " <= "), (" <= ", " < "), (" > ", " >= "), (" >= ", " > "), (" != ", " = "), ("= min ", "= max "), ("= max ", "= min "),
    ('"arrive"', '"depart"'), ('"delivered"', '"out"'), (", 1h)", ", 90m)"), ("= sum ", "= max "), (" = 0", " <= 1"), ("!{ scan{", '!{ scan{signer: "", '),
]
TYPES = dict(p="symbol", d="symbol", r="symbol", s="symbol", g="symbol", t="time", x="time", w="time", v="number")


def shapes(files: list[Path]) -> dict[str, str]:
    form = re.compile(r"^== (\w+) [^\n]*\n(.*?)(?=^--$|^== |\Z)", re.S | re.M)
    return {name: text for file in files for name, text in form.findall(file.read_text())}


def filled(shape: str, draw: random.Random, parcels: list[str]) -> str:
    symbols = dict(depot=DEPOTS, region=REGIONS, route=ROUTES, status=STATUSES, parcel=parcels, trailer=parcels, signer=["Ann", "Cy"])
    values: dict[str, str] = {"digits": str(draw.randint(100, 104))}

    def value(blank: re.Match) -> str:
        kind, number, choices = blank.groups()
        if choices and ".." in choices:
            drawn = str(draw.randint(*map(int, choices.split(".."))))
        else:
            drawn = draw.choice(choices.split("|")) if choices else '"%s"' % draw.choice(symbols.get(kind, [""]))
        return values.setdefault(kind + number, drawn)

    return re.sub(r"\$\{([a-z]+)(\d?)(?::([^}]+))?}", value, shape)


def slipped(source: str, draw: random.Random) -> str:
    places = [(found.start(), old, new) for old, new in SLIPS for found in re.finditer(re.escape(old), source)]
    if not places:
        return source
    at, old, new = draw.choice(places)
    return source[:at] + new + source[at + len(old):]


def declared(name: str, variables: list[str]) -> str:
    return f".decl {name}({', '.join(f'{v}: {TYPES[v[0]]}' for v in variables)})\n"


class RandomRules:
    def __init__(self, draw: random.Random):
        self.draw = draw

    def any(self, *choices):
        return self.draw.choice(choices)

    def test(self, n: str = "") -> str:
        """A condition on the scan whose variables end in n."""
        status, other = self.draw.sample(STATUSES, 2)
        depot, route, region = self.any(*DEPOTS), self.any(*ROUTES), self.any(*REGIONS)
        return self.any(
            f's{n} = "{status}"', f's{n} = "{status}"', f's{n} != "{status}"', f'(s{n} = "{status}"; s{n} = "{other}")', f'd{n} = "{depot}"',
            f'd{n} != "{depot}"', f'r{n} = "{route}"', f'region(d{n}, "{region}")', f'!region(d{n}, "{region}")', f"route_stop(r{n}, d{n})",
            f"!route_stop(r{n}, d{n})", f"t{n} > x{n}", f"x{n} - t{n} < {self.any(1, 6, 20)}h", f'substr(p{n}, 0, 5) = "NG10{self.any(0, 1, 2)}"',
            f'(d{n} = "{depot}"; r{n} = "{route}")', f'part_of(t{n}, "hour", "Europe/London") < 9', f'substr(r{n}, 0, 3) = "r01"', "true", "true",
        )

    def scan(self, n: str = "", parcel: str = "", tests: int = 1) -> str:
        signer = self.any(*["_"] * 14, '""')
        text = ", ".join([f"scan(p{n}, d{n}, t{n}, r{n}, s{n}, x{n}, {signer})", *(self.test(n) for _ in range(tests))])
        return re.sub(rf"\bp{n}\b", parcel, text) if parcel else text

    def rule(self, head: str, body: str) -> str:
        """Most variables that occur once become wildcards, which changes what an aggregate counts."""
        text = f"{head} :- {body}.\n"
        for name in sorted(set(re.findall(r"\b[pdtrsx]\d?\b", text))):
            if len(re.findall(rf"\b{name}\b", text)) == 1 and self.draw.random() < 0.9:
                text = re.sub(rf"\b{name}\b", "_", text)
        return text

    def window(self, near: str, far: str) -> str:
        span = self.any("5m", "1h", "2h", "6h", "12h", "18h", "24h")
        first, last = self.any((near, far), (near, far), (far, near))
        less, most = self.any("<", "<", "<="), self.any("<", "<=")
        return self.any(
            f"{first} {less} {last}, {last} {most} {first} + {span}", f"{first} {less} {last}, {last} - {first} {most} {span}",
            f"{first} {less} {last}, {last} - {span} {most} {first}", f"{first} - 1h {less} {last}, {last} {most} {first} + {span}",
            f"{first} + 1h {less} {last}, {last} {most} {first} + 1h + {span}",
        )

    def grouped(self) -> str:
        """An aggregate by period, over a relation that keeps some of a scan's columns."""
        keys = self.draw.sample(["d", "r", "s", "g"], self.any(0, 1, 1, 1, 2))
        rest = [v for v in "ptdsx" if v not in keys and self.draw.random() < 0.5]
        period = self.any("bucket(t, 1h)", "bucket(t, 1h)", "bucket(t, 4h)", "bucket(t + 30m, 2h)", "hop(t, 3h, 1h)", 'start_of(t, "day", "Europe/London")')
        columns = [*keys, "w", *rest, "v"]
        text = declared("a", columns)
        for _ in range(self.any(1, 1, 1, 2)):
            value = self.any("1", "-1", "(x - t) / 1h", "x - t", "if(t > x, 1, 0)", "t % 7", "strlen(s)", "60 / (t % 5)")
            text += self.rule(f"a({', '.join(columns)})", f"{self.scan()}{', region(d, g)' * ('g' in keys)}, w = {period}, v = {value}")
        group = ", ".join([*keys, "w", *"_" * len(rest)])
        folds = [f"count : a({group}, _)"] * 4 + [f"count : a({group}, 1)"]
        folds += [f"{fold} v : a({group}, v)" for fold in ("sum", "sum", "min", "max", "median", "percentile(90)", "count distinct")]
        shown, more = self.any((["v1"], ""), (["v1"], ""), (["v1", "v2"], f", v2 = {self.any(*folds)}"), ([], f", v1 >= {self.any(2, 5, 20)}"))
        return text + self.output([*keys, "w", *shown], f"a({group}, _), v1 = {self.any(*folds)}{more}")

    def ticked(self) -> str:
        """An aggregate straight over the stream, which counts the columns that it leaves out."""
        period = self.any("1h", "2h", "6h")
        key, source = self.any(("d", "region(d, _)"), ("d", f'region(d, "{self.any(*REGIONS)}")'), ("r", "route_stop(r, _)"))
        within = self.any(f"w <= t, t < w + {period}", f"bucket(t, {period}) = w", f"w - {period} < t, t <= w", "w <= t, t < w + 3h")
        fold = self.any("count", "count", "count", "count distinct p", "sum (t % 10)", "max x", "min t")
        return self.output([key, "w", "v"], f"{source}, tick({period}, w), v = {fold} : {{ {self.scan()}, {within} }}")

    def sighting(self, n: str) -> tuple[str, str]:
        """Another event of the parcel p at tN and dN: the rules that it needs, and the subgoals."""
        kind = self.any("scan", "scan", "view", "union", "dispatch")
        if kind == "scan":
            return "", self.scan(n, "p")
        if kind == "dispatch":
            return "", self.any(f"dispatch(p, d{n}, _, t{n})", f"dispatch(p, _, d{n}, t{n})")
        text = declared(f"b{n}", ["p", "d", "t"]) + self.rule(f"b{n}(p, d, t)", self.scan())
        if kind == "union":
            text += self.rule(f"b{n}(p, d, t)", self.any(self.scan(), "dispatch(p, d, _, t)", "packed(p, _, d, t)", 'customs(p, d, t, "hold")'))
        return text, f"b{n}(p, d{n}, t{n})"

    def followed(self) -> str:
        """A scan, and what else happened to its parcel about then."""
        text, other = self.sighting("1")
        other += f", {self.window('t', 't1')}{self.any('', '', '', ', d1 = d', ', d1 != d')}"
        more, third = self.sighting("2")
        shown, condition = self.any(
            ([], f"!{{ {other} }}"), ([], f"!{{ {other} }}"), ([], other), (["d1", "t1"], other), (["v"], f"v = count : {{ {other} }}"),
            ([], f"count : {{ {other} }} {self.any('= 0', '< 1', '> 0', '>= 2', '>= 3', '= 1', '< 2')}"),
            (["v"], f"v = {self.any('min', 'max')} t1 : {{ {other} }}{self.any('', ', v - t > 3h', ', t - v > 3h')}"),
            (["v"], f"v = count distinct d1 : {{ {other} }}, v > 1"),
            (["t1"], f"{other}, !{{ {third}, t < t2, t2 < t1 }}"), ([], f"!{{ {other} }}, !{{ {third}, {self.window('t', 't2')} }}"),
            ([], f"!{{ {other}, !{{ {third}, {self.window('t1', 't2')} }} }}"), (["t2"], f"{other}, {third}, {self.window('t1', 't2')}"),
        )
        text += more if "t2" in condition else ""
        body = f"{self.scan(tests=2)}, {condition}"
        if self.draw.random() < 0.6:
            return text + self.output([*self.any(["p", "d", "t"], ["p", "t"], ["d", "t"], ["p"]), *shown], body)
        text += declared("a", ["d", "w", "p", *shown]) + self.rule(f"a({', '.join(['d', 'bucket(t, 2h)', 'p', *shown])})", body)
        group = f"a(d, w, _{', _' * len(shown)})"
        return text + self.output(["d", "w", "v"], f"{group}, v = count : {group}")

    def output(self, variables: list[str], body: str) -> str:
        return declared("answer", variables) + ".output answer\n" + self.rule(f"answer({', '.join(variables)})", body)

    def program(self) -> str:
        return self.any(self.grouped, self.grouped, self.ticked, self.followed, self.followed, self.followed)()


def relative(source: str, draw: random.Random) -> str:
    """The same rules with one other constant, so that the two may share their work."""
    kinds = [kind for kind in (STATUSES, DEPOTS, REGIONS, ROUTES, [" 6h", " 12h", " 18h", " 24h"]) if any(value in source for value in kind)]
    if not kinds or draw.random() < 0.3:
        return slipped(source, draw)
    kind = draw.choice(kinds)
    return source.replace(draw.choice([value for value in kind if value in source]), draw.choice(kind))


def programs(seed: int, files: list[Path], shaped: int, invented: int, parcels: list[str]) -> dict[str, str]:
    draw, known, sources = random.Random(seed), shapes(files), {}
    for name in draw.sample(sorted(known), min(shaped, len(known))):
        sources[name] = filled(known[name], draw, parcels)
    for number in range(invented):
        sources[f"random{number}"] = RandomRules(draw).program()
    relatives = {f"{name}_b": relative(source, draw) for name, source in sources.items() if draw.random() < 0.5}
    return sources | relatives


def as_module(name: str, source: str) -> tuple[str, str]:
    """A module with all the rules, and a program that imports it and means the same."""
    program = f".import {name}\n"
    for output in re.findall(r"^\.output (\w+)$", source, re.M):
        columns = re.findall(rf"\.decl [\w, ]*\b{output}\b[\w, ]*\(([^)]*)\)", source)[0]
        variables = ", ".join(f"c{i}" for i in range(columns.count(":")))
        program += f".decl {output}({columns})\n.output {output}\n{output}({variables}) :- {name}.{output}({variables}).\n"
    return re.sub(r"^\.output \w+\n", "", source, flags=re.M), program


def narrowed(source: str, output: str, column: int, value: str) -> str:
    """The same rules, which give only the rows of that output with this symbol. That can make a question a look-up."""
    columns = re.findall(rf"\.decl [\w, ]*\b{output}\b[\w, ]*\(([^)]*)\)", source)[0]
    arguments = ", ".join(f'"{value}"' if i == column else f"c{i}" for i in range(columns.count(":")))
    return re.sub(r"^\.output \w+\n", "", source, flags=re.M) + f".decl sought({columns})\n.output sought\nsought({arguments}) :- {output}({arguments}).\n"

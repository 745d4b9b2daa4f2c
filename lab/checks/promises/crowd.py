"""Hundreds of further programs, which the staff revises like the others. A few readers take turns at their subscriptions."""
import itertools
import time

import traffic
from clients import Subscriber

PROGRAMS = 300
READERS = 6


class Crowd:
    def __init__(self, run):
        self.run, self.fleet, self.shares = run, run.fleet, [[] for _ in range(READERS)]

    def begin(self):
        return [self.run.spawn(work, number) for work in (self.deploy, self.read) for number in range(READERS)]

    def deploy(self, share):
        """Half come at once. The others come during the first half of the faults, and have facts to catch up on."""
        run, rng = self.run, self.run.random(f"crowd {share}")
        for number in range(share, PROGRAMS, READERS):
            while run.share_done() < number / PROGRAMS - 0.5:
                time.sleep(0.2)
            name, shape = f"crowd{number}", rng.choice([shape for shape in run.shapes if shape.revision <= run.revision])
            start = rng.choice((None, traffic.near_grid(rng, max(run.begin + 1000, run.clock() - rng.randrange(30000)))))
            reply = run.staff.deploy(name, shape.name, rng.choice(shape.choices), priority=rng.choice(("normal", "normal", "background")), start=start)
            if reply.status in (200, 201):
                self.shares[share].append(Subscriber(run, name, "roamer"))
                run.staff.revised[name] = [shape.name]

    def read(self, share):
        rng, subscribers = self.run.random(f"crowd's reader {share}"), self.shares[share]
        for turn in itertools.count():
            if self.run.winding_down.wait(0.1):
                return
            if subscribers:
                subscribers[turn % len(subscribers)].listen(rng.choice(self.fleet.tallies), 0.5)

    def last_look(self, end, seconds):
        deadline = time.time() + seconds + self.run.rereading_seconds

        def read_to_the_end(subscribers):
            for subscriber, node in zip(subscribers, itertools.cycle(self.fleet.tallies)):
                subscriber.listen(node, 4, enough=lambda: subscriber.has_reached(end))
                while not subscriber.has_reached(end) and time.time() < deadline:
                    subscriber.listen(node, 2, enough=lambda: subscriber.has_reached(end))
                self.run.staff.list_versions(subscriber.program)

        for thread in [self.run.spawn(read_to_the_end, subscribers) for subscribers in self.shares]:
            thread.join()

"""Analysts who add and remove similar programs, and an operator who moves shards, whatever faults are under way."""
import random
import time

import family
from clients import Subscriber, add_program, change, now


class Crowd:
    SIZE = 18

    def __init__(self, run):
        self.run, self.random, self.pool, self.count = run, random.Random(f"{run.seed}crowd"), [], 0

    def add(self, program, since, stays=0):
        """With `stays`, it is not removed until its progress has gone that far, so a stuck one is still there in the end."""
        self.count += 1
        name = f"c{self.count}.{program}"
        if not add_program(self.run, name, program, since)["removed"]:
            self.pool.append((Subscriber(self.run, name), stays))

    def lead(self):
        """These are the first to read what the standing programs read, and will go while those stay."""
        for program in family.STANDING[::4]:
            self.add(program, self.run.origin)

    def draw(self):
        return self.random.choice(family.STANDING) if self.random.random() < 0.4 else family.draw(self.random)

    def since(self):
        r, hour, clock = self.random, self.run.hour, self.run.clock()
        back = r.choice((clock - self.run.origin, 40 * hour, 10 * hour, 2 * hour, 0, -3 * hour))
        time = clock - int(r.random() * back)
        return self.run.origin if r.random() < 0.1 else max(self.run.origin, time - time % (hour // 4) + r.choice((-1, 0, 1, 2)))

    def work(self):
        r, run = self.random, self.run
        while not run.calm:
            with run.churning:
                since = self.since()
                for _ in range(r.choice((1, 1, 3)) * (len(self.pool) < self.SIZE)):
                    self.add(self.draw(), since, r.choice((-1, run.clock(), since + 45 * run.hour, since + 45 * run.hour)))
                done = [entry for entry in self.pool if entry[0].progress >= entry[1]]
                for entry in r.sample(done, min(len(done), r.choice((0, 1, 2, 4)))):
                    self.pool.remove(entry)
                    remove(run, entry[0])
            time.sleep(0.4)
        run.subscribers += [subscriber for subscriber, _ in self.pool]


def remove(run, subscriber):
    run.record["programs"][subscriber.name]["removed"] = now()
    reply = change(run, "DELETE", f"/v1/programs/{subscriber.name}", admin="start" in run.record["programs"][subscriber.name])
    run.probe("programs", reply.status in (204, 404), f"DELETE {subscriber.name}: {reply.status}")
    subscriber.stopped = True


def move_shards(run, shards):
    """Some moves are given time to end, and others are overtaken by the next."""
    r = random.Random(f"{run.seed}moves")
    while not run.calm:
        shard, twins = r.randrange(shards), r.sample(run.fleet.tallies, 2)
        reply = change(run, "PUT", f"/v1/shards/{shard}", {"twins": twins}, admin=True)
        run.probe("moves", reply.status in (200, 202, 409), f"moving shard {shard} to {twins} got {reply.status} {reply.body[:300]}")
        run.record["moves"].append((now(), shard, twins, reply.status))
        end = time.time() + r.choice((1, 4, 12, 16))
        while time.time() < end and not run.calm:
            time.sleep(0.2)

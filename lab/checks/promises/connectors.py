"""The product's own clients and connectors, as processes that are killed at random, with a real PostgreSQL and a real Kafka."""
import contextlib
import http.server
import json
import math
import os
import shutil
import socket
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

import model
from clients import Scanner
from fleet import now, until

PYTHON_SUBSCRIBER = """
import json, sys, tallymark
for answer in tallymark.Client.from_cluster(sys.argv[1]).subscribe(sys.argv[2]):
    print(json.dumps({"row": answer.row}), flush=True)
"""
PRODUCER = """
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** Writes to Kafka what its standard input orders, prints a topic on "read", and answers each "flush" with "done". */
void main(String[] arguments) throws Exception {
  Map<String, Object> settings = Map.of("bootstrap.servers", arguments[0]);
  var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
  var admin = Admin.create(settings);
  var sent = new ArrayList<Future<?>>();
  for (String line; (line = IO.readln()) != null; ) {
    String[] words = line.split(" ", 4);
    switch (words[0]) {
      case "topic" -> admin.createTopics(List.of(new NewTopic(words[1], Integer.parseInt(words[2]), (short) 1))).all().get();
      case "fact" -> sent.add(producer.send(new ProducerRecord<>(words[1], Integer.valueOf(words[2]), null, words[3])));
      case "mark" -> {
        var mark = new ProducerRecord<String, String>(words[1], Integer.valueOf(words[2]), null, null);
        mark.headers().add("tallymark-close", words[3].getBytes(StandardCharsets.UTF_8));
        sent.add(producer.send(mark));
      }
      case "read" -> {
        try (var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
          var partition = new TopicPartition(words[1], 0);
          consumer.assign(List.of(partition));
          consumer.seekToBeginning(List.of(partition));
          long end = consumer.endOffsets(List.of(partition)).get(partition);
          while (consumer.position(partition) < end) {
            consumer.poll(Duration.ofMillis(200)).forEach(record -> IO.println("record " + record.value()));
          }
        }
      }
      default -> {
        for (Future<?> one : sent) {
          one.get();
        }
        sent.clear();
        IO.println("done");
      }
    }
  }
}
"""


def claim_port(claims):
    """One below those that the system hands out. Whoever holds the UDP port of the same number has claimed it."""
    for port in range(20000, 32768):
        with contextlib.suppress(OSError):
            claims.append(socket.socket(type=socket.SOCK_DGRAM))
            claims[-1].bind(("127.0.0.1", port))
            socket.create_server(("127.0.0.1", port)).close()
            return port
    raise RuntimeError("no port is free")


class Process:
    def __init__(self, run, name, command, **options):
        self.run, self.name, self.command, self.options = run, name, list(map(str, command)), options
        self.output, self.log = run.root / f"{name}.out", run.root / f"{name}.log"
        self.start()

    def start(self):
        with open(self.output, "ab") as output, open(self.log, "ab") as log:
            self.process = subprocess.Popen(self.command, **{"stdin": subprocess.DEVNULL, "stdout": output, "stderr": log, **self.options})
        self.run.fleet.children.append(self.process)

    def kill(self):
        self.run.record.note("client ended", name=self.name, by_itself=self.process.poll(), log=self.log.read_text(errors="replace")[-500:])
        self.process.kill()
        self.process.wait()

    @contextlib.contextmanager
    def killed(self):
        self.kill()
        yield
        self.start()

    def rows(self):
        return [json.loads(line)["row"] for line in self.output.read_text().splitlines(True) if line.endswith("\n")]


class Postgres:
    """It commits without waiting for its disk, so a crash loses its last transactions."""

    def __init__(self):
        self.programs, self.claims = max(Path("/usr/lib/postgresql").glob("*/bin")), []
        self.port, self.home = claim_port(self.claims), Path(tempfile.mkdtemp(prefix="postgres-", dir="/tmp"))
        self.user = ["runuser", "-u", "postgres", "--"] if os.geteuid() == 0 else []
        if self.user:
            shutil.chown(self.home, "postgres")
        self.command("initdb", "--no-sync", "--auth=trust", "-U", "test", "-E", "UTF8", self.home / "data")
        self.start()
        self.url = f"jdbc:postgresql://127.0.0.1:{self.port}/postgres?user=test"

    def command(self, program, *words):
        return subprocess.run([*self.user, self.programs / program, *map(str, words)], capture_output=True, text=True, cwd="/")

    def start(self):
        options = f"-p {self.port} -k {self.home} -c listen_addresses=127.0.0.1 -c fsync=off -c synchronous_commit=off"
        if not until(lambda: self.command("pg_ctl", "start", "-w", "-D", self.home / "data", "-l", self.home / "log", "-o", options).returncode == 0, 30):
            raise RuntimeError("PostgreSQL did not start")

    def crash(self):
        self.command("pg_ctl", "stop", "-m", "immediate", "-D", self.home / "data")

    def table(self, name):
        """Its `complete_through` and its rows, from one snapshot."""
        millis = "(extract(epoch from %s) * 1000)::bigint"
        sql = f"""select json_build_object(
            'through', (select {millis % 'complete_through'} from tallymark._progress where table_name = '{name}'),
            'rows', (select coalesce(json_agg(json_build_object('parcel', parcel, 'depot', depot, 'at', {millis % 'at'})), '[]') from tallymark.{name}))"""
        text = self.command("psql", "-h", self.home, "-p", self.port, "-U", "test", "-XAtc", sql, "postgres").stdout
        return json.loads(text) if text else {"through": None, "rows": []}


class Sinks:
    """A webhook, the Kafka sink and `tail` read `alert`. PostgreSQL and the Python package read `stream`."""

    def __init__(self, run):
        self.run, self.rng, self.hooked = run, run.random("sinks"), []
        self.fussy, self.room = [], 5  # what the receiver took at its other path, where it refuses all beyond its room
        self.receiver = http.server.ThreadingHTTPServer(("127.0.0.1", 0), self.handler())
        self.receiver.handle_error = lambda *_: None  # a sink that is killed breaks its connection
        run.spawn(self.receiver.serve_forever)
        self.database = Postgres()
        run.cleanups += [self.receiver.shutdown, self.database.crash, lambda: shutil.rmtree(self.database.home)]
        product, cluster = run.fleet.product, ("--cluster", run.fleet.dir)
        self.connect = connect = (product / "bin/tallymark", "connect")
        run.kafka.produce(["topic alerts 1"])
        self.kafka = Process(run, "kafka-sink", (*connect, "kafka-sink", *cluster, "--program", "alert", "--cursor", run.root / "kafka.cursor",
                                                 "--brokers", run.kafka.address, "--topic", "alerts"))
        self.webhook = Process(run, "webhook", (*connect, "webhook", *cluster, "--program", "alert", "--cursor", run.root / "webhook.cursor",
                                                "--to", f"http://127.0.0.1:{self.receiver.server_port}/"))
        self.postgres = Process(run, "postgres", (*connect, "postgres", *cluster, "--program", "stream", "--to", self.database.url))
        self.tail = Process(run, "tail", (product / "bin/tallymark", "tail", "alert", "--json", *cluster, "--timeout", "120s"))
        self.python = Process(run, "python", (sys.executable, "-B", "-c", PYTHON_SUBSCRIBER, run.fleet.dir, "stream"), cwd=product / "python")

    def handler(sinks):
        class Handler(http.server.BaseHTTPRequestHandler):
            def do_POST(self):
                row, takes = json.loads(self.rfile.read(int(self.headers["Content-Length"])))["row"], sinks.rng.random() > 0.01
                if self.path == "/fussy":
                    takes = len(sinks.fussy) < sinks.room
                if takes:
                    (sinks.fussy if self.path == "/fussy" else sinks.hooked).append(row)
                self.send_response(204 if takes else 400 if self.path == "/fussy" else 503)
                self.send_header("Content-Length", "0")
                self.end_headers()

            def log_message(self, *_):
                pass

        return Handler

    def work(self):
        while not self.run.winding_down.wait(self.rng.uniform(3, 9)):
            self.run.record.note("sunk", sink="postgres", program="stream", **self.database.table("stream_out"))
            if victim := self.rng.choice((self.webhook, self.postgres, self.kafka, None)):
                with victim.killed():
                    pass
            else:
                self.database.crash()
                self.database.start()

    def await_stop(self, sink, cause, **members):
        until(lambda: sink.process.poll() is not None, 30)
        self.run.record.note("sink stopped", cause=cause, exit=sink.process.poll(), log=sink.log.read_text(errors="replace")[-300:], **members)
        sink.process.kill()

    def refuse_an_answer(self):
        """Another webhook sink must stop at a refusal. It is started again, and must then have skipped nothing."""
        sink = Process(self.run, "refused-webhook", (*self.connect, "webhook", "--cluster", self.run.fleet.dir, "--program", "alert", "--cursor", self.run.root / "fussy.cursor",
                                                     "--to", f"http://127.0.0.1:{self.receiver.server_port}/fussy"))
        self.await_stop(sink, "a refusal")
        self.room = math.inf
        sink.start()
        return sink

    def change_the_program_of_a_table(self):
        run, tallies, path = self.run, self.run.fleet.tallies, "/v1/programs/doomed"
        run.insist("attack's deploy", tallies, "PUT", path, model.source("selected", "pickup", 0), program="doomed")
        sink = Process(run, "doomed", (*self.connect, "postgres", "--cluster", run.fleet.dir, "--program", "doomed", "--to", self.database.url))
        if not until(lambda: self.database.table("doomed_out")["rows"], 60, 0.5):
            run.record.note("stuck", what="a new PostgreSQL sink stores nothing")
        run.insist("delete", tallies, "DELETE", path, program="doomed")
        self.await_stop(sink, "its program was deleted")
        before = len(self.database.table("doomed_out")["rows"])
        run.insist("attack's deploy", tallies, "PUT", path, model.source("selected", "out", 0), program="doomed")
        sink.start()
        self.await_stop(sink, "its table has another program's answers")
        run.record.note("table of another program", before=before, after=len(self.database.table("doomed_out")["rows"]))
        run.insist("delete", tallies, "DELETE", path, program="doomed")

    def last_look(self, end, seconds):
        """`/rows` only says how long to wait. The judge holds each sink against the model."""
        self.change_the_program_of_a_table()
        refused = self.refuse_an_answer()
        deadline = time.time() + seconds
        for process, program, rows in ((self.kafka, "alert", lambda: self.run.kafka.rows("alerts")), (refused, "alert", lambda: list(self.fussy)),
                                       (self.webhook, "alert", lambda: list(self.hooked)), (self.tail, "alert", self.tail.rows), (self.python, "stream", self.python.rows),
                                       (self.postgres, "stream", lambda: self.database.table("stream_out")["rows"])):
            page = self.run.insist("last page", self.run.fleet.tallies, "GET", f"/v1/programs/{program}/rows?limit=10000").json
            awaited = {tuple(answer["row"].values()) for answer in page.get("answers", ())}
            until(lambda: awaited <= {tuple(row.values()) for row in rows()}, deadline - time.time(), 0.5)
            self.run.record.note("sunk", sink=process.name, program=program, through=end, rows=rows())
            process.kill()


class Kafka:
    """A broker, a producer, and the source that feeds one depot and closes it by the producer's marks."""
    PARTITIONS = {"scan": 3, "dispatch": 1, "customs": 1}

    def __init__(self, run, depot):
        self.run, self.claims, product = run, [], run.fleet.product
        address, controller = (f"127.0.0.1:{claim_port(self.claims)}" for _ in range(2))
        self.address, self.lock, settings = address, threading.Lock(), run.root / "broker.properties"
        settings.write_text(f"""node.id=0
process.roles=broker,controller
listeners=PLAINTEXT://{address},CONTROLLER://{controller}
controller.quorum.voters=0@{controller}
controller.listener.names=CONTROLLER
log.dirs={run.root / 'old' / 'kafka'}
auto.create.topics.enable=false
offsets.topic.num.partitions=1
offsets.topic.replication.factor=1
log.cleaner.dedupe.buffer.size=4194304
broker.heartbeat.interval.ms=500
broker.session.timeout.ms=4000
""")
        home = subprocess.run(["bash", "-c", '. bin/jdk.sh && echo "$JAVA_HOME"'], cwd=product, capture_output=True, text=True, check=True).stdout.strip()
        java = (f"{home}/bin/java", "-Xmx512m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-cp", (product / "tools/connect/target/broker.classpath").read_text().strip())
        subprocess.run([*java, "kafka.tools.StorageTool", "format", "--cluster-id=cHJvbWlzZS1jaGVjay0wMQ", f"--config={settings}"], capture_output=True, check=True)
        self.broker = Process(run, "broker", (*java, "kafka.Kafka", settings))
        (run.root / "Producer.java").write_text(PRODUCER)
        self.producer = Process(run, "producer", (*java, run.root / "Producer.java", address), stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True).process
        self.produce(f"topic {stream} {partitions}" for stream, partitions in self.PARTITIONS.items())
        topics = [word for stream in self.PARTITIONS for word in ("--topic", f"{stream}={stream}")]
        self.source = Process(run, "source", (product / "bin/tallymark", "connect", "kafka-source", "--time-unit", "ms", "--cluster", run.fleet.dir, "--depot", depot,
                                              "--brokers", address, *topics, "--closes", "marks"))

    def produce(self, orders):
        """Returns once Kafka has acknowledged them all, with the lines that were printed."""
        with self.lock:
            self.producer.stdin.write("".join(order + "\n" for order in orders) + "flush\n")
            self.producer.stdin.flush()
            printed = []
            while (line := self.producer.stdout.readline()) != "done\n":
                if not line:
                    raise RuntimeError("the producer failed: " + (self.run.root / "producer.log").read_text()[-600:])
                printed.append(line)
            return printed

    def rows(self, topic):
        return [json.loads(line.removeprefix("record "))["row"] for line in self.produce([f"read {topic}"]) if line.startswith("record ")]


class KafkaScanner(Scanner):
    """Its facts reach the depot some time later, so it notes them as produced and none as acknowledged."""

    def serves(self):
        return True

    def send(self, stream, facts):
        lines = [json.dumps({column: value for column, value in fact._asdict().items() if column != "weight"}) for fact in facts]
        self.run.kafka.produce(f"fact {stream} {self.rng.randrange(Kafka.PARTITIONS[stream])} {line}" for line in lines + lines[:self.rng.choice((0, 0, 1))])
        self.run.record.note("produced", stream=stream, facts=facts)

    def close(self, through):
        if self.closed is None or through > self.closed:
            self.run.record.note("close", sent=now(), status=0, depot=self.depot, through=through, reply={})
            self.run.kafka.produce(f"mark {stream} {partition} {through}" for stream, count in Kafka.PARTITIONS.items() for partition in range(count))
            self.closed = through


class IngestScanner(Scanner):
    """Sends some batches as CSV through `ingest`, which is often killed and run again."""

    def send(self, stream, facts):
        if stream != "scan" or self.rng.random() < 0.8:
            return super().send(stream, facts)
        columns, file = model.COLUMNS[stream][:None if self.run.revision else -1], self.run.root / f"{self.depot}.csv"
        file.write_text("".join(",".join(map(str, row[:len(columns)])) + "\n" for row in [columns, *facts]))
        sent = now()
        if self.rng.random() < 0.5:
            killed = self.run.fleet.client("ingest", "--time-unit", "ms", stream, file)
            time.sleep(self.rng.uniform(0.3, 1))
            killed.kill()
        while (code := self.run.fleet.client("ingest", "--time-unit", "ms", stream, file).wait()) == 3 and not self.run.given_up.is_set():
            pass
        self.run.record.note("ingested", sent=sent, depot=self.depot, stream=stream, facts=facts, exit=code)

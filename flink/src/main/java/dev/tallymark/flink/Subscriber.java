package dev.tallymark.flink;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallymark.bench.run.Ledger;
import dev.tallymark.bench.run.Timetable;
import dev.tallymark.flink.job.Answers;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Takes the sinks' connections, each on a thread of its own, and notes when each answer came. */
final class Subscriber implements AutoCloseable {
  private final ServerSocket server = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
  private final Map<String, Long> progressBySink = new ConcurrentHashMap<>();
  private final Ledger ledger;

  Subscriber(Ledger ledger) throws IOException {
    this.ledger = ledger;
    Thread.ofPlatform().daemon().start(this::accept);
  }

  int port() {
    return server.getLocalPort();
  }

  long sinksThrough(long time) {
    return progressBySink.values().stream().filter(through -> through >= time).count();
  }

  @Override
  public void close() throws IOException {
    server.close();
  }

  private void accept() {
    try {
      while (true) {
        Socket sink = server.accept();
        Thread.ofPlatform().daemon().start(() -> read(sink));
      }
    } catch (IOException closed) {
      // The run is over.
    }
  }

  private void read(Socket sink) {
    try (var in = new BufferedReader(new InputStreamReader(sink.getInputStream(), UTF_8))) {
      String program = in.readLine();
      String name = program + in.readLine();
      progressBySink.putIfAbsent(name, Long.MIN_VALUE);
      // A line counts only once its end has come: a sink may be killed in the middle of one.
      var line = new StringBuilder();
      char[] chunk = new char[8192];
      for (int size = in.read(chunk); size >= 0; size = in.read(chunk)) {
        for (int i = 0; i < size; i++) {
          if (chunk[i] == '\n') {
            note(program, name, sink.getPort(), line.toString());
            line.setLength(0);
          } else {
            line.append(chunk[i]);
          }
        }
      }
    } catch (IOException cut) {
      // The restarted task connects again. An answer that it loses is the judge's to find.
    }
  }

  private void note(String program, String sink, int connection, String line) {
    if (line.startsWith(Answers.PROGRESS)) {
      progressBySink.merge(
          sink, Long.parseLong(line.substring(Answers.PROGRESS.length())), Math::max);
    } else {
      ledger.add(
          Ledger.answersOf(program), Timetable.now() + "\t" + connection + "\t" + line + "\n");
    }
  }
}

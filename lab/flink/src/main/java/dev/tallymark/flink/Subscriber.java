package dev.tallymark.flink;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallymark.bench.run.Heard;
import dev.tallymark.bench.run.Listener;
import dev.tallymark.bench.run.Timetable;
import dev.tallymark.flink.job.Answers;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/** Takes the sinks' connections, each on a thread of its own, and notes when each answer came. */
final class Subscriber {
  private final ServerSocket server = new ServerSocket(0, 1_000, InetAddress.getLoopbackAddress());
  private final Map<String, Subscription> byProgram = new ConcurrentHashMap<>();
  private final NavigableMap<Long, CompletableFuture<Boolean>> awaited =
      new ConcurrentSkipListMap<>();

  /** One program, which has a sink for each subtask. */
  private static final class Subscription {
    private final Map<String, Long> progressBySink = new ConcurrentHashMap<>();
    private final Set<String> rows = ConcurrentHashMap.newKeySet();
    private volatile Listener.@Nullable Ear ear;

    long progress() {
      return progressBySink.values().stream().min(Long::compare).orElse(Long.MIN_VALUE);
    }
  }

  Subscriber() throws IOException {
    Thread.ofPlatform().daemon().start(this::accept);
  }

  int port() {
    return server.getLocalPort();
  }

  int sinks() {
    return byProgram.values().stream().mapToInt(one -> one.progressBySink.size()).sum();
  }

  /** What came before this call is dropped. */
  void listen(String program, Listener.Ear ear) {
    subscription(program).ear = ear;
  }

  /** Completes when every program has a watermark at this time. */
  CompletableFuture<Boolean> reaches(long time) {
    CompletableFuture<Boolean> reached =
        awaited.computeIfAbsent(time, _ -> new CompletableFuture<>());
    wake();
    return reached;
  }

  private void wake() {
    if (!awaited.isEmpty()) {
      long least =
          byProgram.values().stream().mapToLong(Subscription::progress).min().orElseThrow();
      awaited
          .headMap(least, true)
          .keySet()
          .forEach(
              time ->
                  Optional.ofNullable(awaited.remove(time))
                      .ifPresent(reached -> reached.complete(true)));
    }
  }

  private Subscription subscription(String program) {
    return byProgram.computeIfAbsent(program, _ -> new Subscription());
  }

  private void accept() {
    try {
      while (true) {
        Socket sink = server.accept();
        Thread.ofPlatform().daemon().start(() -> read(sink));
      }
    } catch (IOException closed) {
      // The process is ending.
    }
  }

  private void read(Socket sink) {
    try (var in = new BufferedReader(new InputStreamReader(sink.getInputStream(), UTF_8))) {
      Subscription program = subscription(in.readLine());
      String name = in.readLine();
      program.progressBySink.putIfAbsent(name, Long.MIN_VALUE);
      // A line counts only once its end has come: a sink may be killed in the middle of one.
      var line = new StringBuilder();
      char[] chunk = new char[8192];
      for (int size = in.read(chunk); size >= 0; size = in.read(chunk)) {
        for (int i = 0; i < size; i++) {
          if (chunk[i] == '\n') {
            note(program, name, line.toString());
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

  /** A sink repeats answers after a restart, so only the first copy of each is passed on. */
  private void note(Subscription program, String sink, String line) {
    Listener.Ear ear = program.ear;
    if (line.startsWith(Answers.PROGRESS)) {
      program.progressBySink.merge(
          sink, Long.parseLong(line.substring(Answers.PROGRESS.length())), Math::max);
      wake();
      if (ear != null) {
        ear.progress(program.progress());
      }
    } else if (ear != null && program.rows.add(line)) {
      String[] fields = line.split("\t", -1);
      OptionalLong need =
          fields[0].isEmpty() ? OptionalLong.empty() : OptionalLong.of(Long.parseLong(fields[0]));
      ear.answer(new Heard(Timetable.now(), sink, "", need, fields[1], fields[2]));
    }
  }
}

package dev.tallymark.workbench.demo;

import static java.util.Objects.requireNonNull;

import dev.tallymark.bench.play.Clients;
import dev.tallymark.bench.play.Inbox;
import dev.tallymark.bench.play.OneMachine;
import dev.tallymark.bench.play.Player;
import dev.tallymark.bench.run.FaultProxy;
import dev.tallymark.bench.traffic.Traffic;
import dev.tallymark.client.Event;
import dev.tallymark.client.TallyClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The story, in four days. All that it shows was received from the fleet. */
final class Demo {
  private static final long HOUR = Duration.ofHours(1).toMillis();
  private static final int HOURS_BETWEEN_NEWS = 8;
  private static final String VICTIM = "d004";

  private final Path programs;
  private final Traffic traffic;
  private final TallyClient analyst;
  private final FaultProxy proxy;
  private final Player player;
  private final OneMachine oneMachine;
  private final Narrator narrator;
  private final Duration hourLasts;
  private final Map<Topic, Inbox> inboxes = new EnumMap<>(Topic.class);
  private final Map<Topic, Integer> told = new EnumMap<>(Topic.class);
  private long now;

  Demo(
      Path programs,
      Traffic traffic,
      Clients clients,
      OneMachine oneMachine,
      Narrator narrator,
      int daySeconds) {
    this.programs = programs;
    this.traffic = traffic;
    this.oneMachine = oneMachine;
    this.narrator = narrator;
    analyst = clients.analyst();
    proxy = clients.proxy();
    player = new Player(traffic, clients, oneMachine);
    hourLasts = Duration.ofSeconds(daySeconds).dividedBy(24);
  }

  /** Whether every answer was right. */
  boolean run() throws IOException, InterruptedException {
    try (player) {
      introduce();
      stream();
      alert();
      cutOff();
      heal();
      return check();
    } finally {
      inboxes.values().forEach(Inbox::close);
    }
  }

  private void introduce() throws IOException, InterruptedException {
    narrator.heading("The main job: which parcels were scanned nowhere for 24 hours?");
    String source = source(Topic.MISSING);
    narrator.say("%s", source.substring(source.indexOf("\nmissing(") + 1).indent(2));
    narrator.say(
        """
        An alert is right only once no depot can still send a matching scan. Nobody wrote that
        down: the analyzer works it out. Two more programs run beside this one.""");
    for (Topic topic : Topic.values()) {
      analyst.add(topic.program(), source(topic));
      inboxes.put(topic, new Inbox(analyst, topic.program(), 2));
    }
    proxy.set(weather());
  }

  private void stream() throws IOException, InterruptedException {
    narrator.heading(
        "Day 1: what more scans cannot undo streams at once; the rest waits for its own depots");
    playDay(true, Topic.ROUTE_IN_TROUBLE, Topic.NO_DELIVERIES);
  }

  private void alert() throws IOException, InterruptedException {
    narrator.heading("Day 2: depots close each hour, and alerts become final");
    playDay(true, Topic.MISSING);
    List<Event.Answer> alerts = inbox(Topic.MISSING).answers();
    if (!alerts.isEmpty()) {
      narrator.say("%nThe evidence behind the seal on %s:", alerts.getLast().values().getFirst());
      for (TallyClient.Mark mark : analyst.evidence(alerts.getLast().seal().orElseThrow())) {
        narrator.say(
            "  %s closed %s through %s, with exactly %,d facts",
            mark.depot(), mark.stream(), Narrator.time(mark.through()), mark.count());
      }
    }
  }

  private void cutOff() throws IOException, InterruptedException {
    narrator.heading(
        "Day 3: "
            + VICTIM
            + ", in "
            + traffic.geography().regionOf(VICTIM)
            + ", is cut off. It goes on scanning, but nobody hears it");
    int before = inbox(Topic.MISSING).answers().size();
    proxy.set(weather().setAll(FaultProxy.cut(VICTIM)));
    playDay(false, Topic.values());
    narrator.say(
        "%n%d new alerts all day, since any parcel might be at %s. Other regions' answers went on.",
        inbox(Topic.MISSING).answers().size() - before, VICTIM);
  }

  private void heal() throws IOException, InterruptedException {
    narrator.heading(
        "Day 4: the link is back. What was held up comes, and nothing has to be taken back");
    proxy.set(weather());
    catchUp();
    tellNews(Topic.NO_DELIVERIES, Topic.MISSING);
    playDay(true, Topic.MISSING);
  }

  private boolean check() throws IOException, InterruptedException {
    narrator.heading("The check: the same programs on the same facts, on one machine");
    player.finish(now);
    boolean right = true;
    for (Topic topic : Topic.values()) {
      Set<List<String>> heard = inbox(topic).await(now).rows();
      Set<List<String>> expected = oneMachine.answers(source(topic), now);
      boolean same = heard.equals(expected);
      narrator.say(
          "%-17s fleet %,6d   one machine %,6d   %s",
          topic.program(), heard.size(), expected.size(), same ? "identical" : "DIFFERENT");
      right &= same;
    }
    JsonNode stats = proxy.stats();
    narrator.say(
        "%n%,d facts were acknowledged. Of %,d messages between nodes, %,d were reordered,%n%,d duplicated, %,d dropped and %,d corrupted.",
        oneMachine.facts().size(),
        stats.path("messages").asLong(),
        stats.path("reordered").asLong(),
        stats.path("duplicated").asLong(),
        stats.path("dropped").asLong(),
        stats.path("corrupted").asLong());
    narrator.say(
        "%nNext: bin/tallymark explain --schema examples/northgate/schema.dl \\%n          examples/northgate/programs/missing.dl%n");
    return right;
  }

  private void playDay(boolean connected, Topic... shown) throws IOException, InterruptedException {
    for (int hour = 1; hour <= 24; hour++) {
      now += HOUR;
      player.play(now);
      Thread.sleep(hourLasts);
      if (hour % HOURS_BETWEEN_NEWS != 0) {
        continue;
      }
      player.drain();
      if (connected) {
        catchUp();
      }
      tellNews(shown);
      if (!connected) {
        analyst.waiting(Topic.MISSING.program()).stream()
            .findFirst()
            .ifPresent(
                holdup ->
                    narrator.event(
                        now,
                        "magenta",
                        "waiting",
                        "alerts wait for "
                            + holdup.depot()
                            + ", last heard to close "
                            + Narrator.time(holdup.through())));
      }
    }
  }

  private void catchUp() throws IOException, InterruptedException {
    for (Inbox inbox : inboxes.values()) {
      inbox.await(traffic.profile().closableAt(now));
    }
  }

  /** The newest answer of each of these programs, if it has a new one. */
  private void tellNews(Topic... shown) {
    for (Topic topic : Topic.values()) {
      List<Event.Answer> answers = inbox(topic).answers();
      int fresh = answers.size() - told.getOrDefault(topic, 0);
      told.put(topic, answers.size());
      if (fresh > 0 && List.of(shown).contains(topic)) {
        topic.tell(narrator, now, answers.getLast(), fresh - 1);
      }
    }
  }

  private ObjectNode weather() {
    return FaultProxy.storm(traffic.profile().seed());
  }

  private Inbox inbox(Topic topic) {
    return requireNonNull(inboxes.get(topic));
  }

  private String source(Topic topic) throws IOException {
    return Files.readString(programs.resolve(topic.program() + ".dl"));
  }
}

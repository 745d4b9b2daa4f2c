package dev.tallymark.connect;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallymark.client.Event;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Writes each answer as one record or, if Kafka finds that too large, as several. */
final class KafkaSink implements Sink {
  private static final Logger LOG = LoggerFactory.getLogger(KafkaSink.class);

  /** Even at seven bytes for each character, this fits Kafka's default limit of 1 MiB. */
  private static final int MAX_PART_CHARS = 128 << 10;

  private static final int MIN_PART_CHARS = 512;

  private record Oversized(String program, Event.Answer answer) {}

  private final Outlet outlet;
  private final Queue<Oversized> oversized = new ConcurrentLinkedQueue<>();
  private int partChars = MAX_PART_CHARS;

  KafkaSink(Outlet outlet) {
    this.outlet = outlet;
  }

  /** Waits while parts are being written, so that answers do not pile up in memory. */
  @Override
  public synchronized void send(String program, Event.Answer answer) {
    outlet.sendUnlessTooLarge(
        () -> oversized.add(new Oversized(program, answer)),
        Sink.identity(program, answer).getBytes(UTF_8),
        Sink.body(program, answer).getBytes(UTF_8),
        "tallymark-seal",
        answer.json().get("seal").toString());
    sendOversized();
  }

  @Override
  public void flush() {
    outlet.flush();
    sendOversized();
  }

  private synchronized void sendOversized() {
    while (oversized.peek() instanceof Oversized(String program, Event.Answer answer)) {
      if (sendInParts(program, answer)) {
        LOG.warn("an answer of {} was too large for one record, and went in parts", program);
        oversized.remove();
      } else if (partChars > MIN_PART_CHARS) {
        partChars /= 2;
      } else {
        throw new Stop("Kafka refuses even a record of a few KiB. Raise max.message.bytes.");
      }
    }
  }

  /** Returns whether Kafka has taken every part. */
  private boolean sendInParts(String program, Event.Answer answer) {
    String body = Sink.body(program, answer);
    // Two copies of an answer may differ in their seals, and their parts must not be mixed.
    String copy = UUID.nameUUIDFromBytes((partChars + body).getBytes(UTF_8)).toString();
    List<String> parts = split(body);
    var refused = new AtomicBoolean();
    for (int i = 0; i < parts.size() && !refused.get(); i++) {
      ObjectNode key =
          JsonMapper.shared()
              .createObjectNode()
              .put("program", program)
              .put("copy", copy)
              .put("part", i + 1)
              .put("parts", parts.size());
      outlet.sendUnlessTooLarge(
          () -> refused.set(true),
          key.toString().getBytes(UTF_8),
          key.put("text", parts.get(i)).toString().getBytes(UTF_8),
          "tallymark-part",
          (i + 1) + "/" + parts.size());
      outlet.flush();
    }
    return !refused.get();
  }

  private List<String> split(String text) {
    var parts = new ArrayList<String>();
    for (int from = 0; from < text.length(); ) {
      int to = Math.min(text.length(), from + partChars);
      if (to < text.length() && Character.isLowSurrogate(text.charAt(to))) {
        to--;
      }
      parts.add(text.substring(from, to));
      from = to;
    }
    return parts;
  }
}

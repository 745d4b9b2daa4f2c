package dev.tallymark.connect;

import dev.tallymark.client.Event;
import java.util.Optional;
import tools.jackson.databind.node.ObjectNode;

/** Where a program's answers go. It may be given one again after a restart. */
interface Sink {
  int MAX_KEY_ROW_CHARS = 64 << 10;

  void send(String program, Event.Answer answer) throws InterruptedException;

  /** Returns when all whose {@link #send} had returned are safe. On another thread than that. */
  void flush();

  /** The program has been suspended, or with no reason resumed. On a thread of its own. */
  default void status(String program, Optional<String> suspended) throws InterruptedException {}

  /** An answer as the HTTP interface has it, with its program. */
  static String body(String program, Event.Answer answer) {
    return answer.json().put("program", program).toString();
  }

  /** The same for every copy of an answer, whichever node it came from and whatever its seal. */
  static String identity(String program, Event.Answer answer) {
    ObjectNode key =
        answer.json().objectNode().put("program", program).put("relation", answer.relation());
    // A record has the row in its value too, and Kafka takes 1 MiB by default.
    return (answer.row().toString().length() <= MAX_KEY_ROW_CHARS
            ? key.set("row", answer.row())
            : key.put("digest", answer.digest(program).toString()))
        .toString();
  }
}

package dev.tallymark.connect;

import dev.tallymark.client.Event;

/** Where a program's answers go. It may be given one again after a restart. */
interface Sink {
  void send(String program, Event.Answer answer) throws InterruptedException;

  /** Returns when all whose {@link #send} had returned are safe. On another thread than that. */
  void flush();

  /** An answer as the HTTP interface has it, with its program. */
  static String body(String program, Event.Answer answer) {
    return answer.json().put("program", program).toString();
  }

  /** The same for every copy of an answer, whichever node it came from and whatever its seal. */
  static String identity(String program, Event.Answer answer) {
    return answer
        .json()
        .objectNode()
        .put("program", program)
        .put("relation", answer.relation())
        .set("row", answer.row())
        .toString();
  }
}

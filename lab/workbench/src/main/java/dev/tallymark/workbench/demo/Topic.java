package dev.tallymark.workbench.demo;

import dev.tallymark.client.Event;
import java.util.List;
import java.util.Locale;

/** The programs that the demo runs, and how it tells of their answers. */
enum Topic {
  ROUTE_IN_TROUBLE("streamed", "cyan"),
  NO_DELIVERIES("regional", "yellow"),
  MISSING("ALERT", "red");

  private final String label;
  private final String colour;

  Topic(String label, String colour) {
    this.label = label;
    this.colour = colour;
  }

  String program() {
    return name().toLowerCase(Locale.ROOT);
  }

  void tell(Narrator narrator, long now, Event.Answer answer, int others) {
    List<String> row = answer.values();
    String text =
        switch (this) {
          case ROUTE_IN_TROUBLE ->
              "route "
                  + row.getFirst()
                  + " has 20 late parcels in the hour from "
                  + Narrator.time(answer, "hour");
          case NO_DELIVERIES ->
              row.getFirst()
                  + " delivered nothing in the hour from "
                  + Narrator.time(answer, "hour");
          case MISSING ->
              row.getFirst()
                  + " is missing, last seen at "
                  + row.get(1)
                  + ", "
                  + Narrator.time(answer, "last_seen");
        };
    narrator.event(now, colour, label, text + (others == 0 ? "" : " (+" + others + " more)"));
    if (answer.seal().isPresent()) {
      narrator.say("%23sfinal: %s", "", Narrator.seal(answer));
    }
  }
}

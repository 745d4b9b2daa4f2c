package dev.tallymark.bench.traffic;

import java.util.List;

/** A fact of the Northgate schema. No symbol in it needs escaping, in JSON or in a facts file. */
public sealed interface Fact {
  /** The schema's streams, in its order. */
  List<String> STREAMS = List.of("scan", "dispatch", "packed", "customs");

  /** Every private value starts with this and nothing else does, so a leak is easy to find. */
  String SIGNER_PREFIX = "SIGNER-";

  String stream();

  String depot();

  long at();

  List<String> columns();

  /** In the order of the columns: each a {@code String} or a {@code Long}. */
  List<Object> values();

  /** The body of an upload. */
  static String json(List<Fact> facts) {
    var body = new StringBuilder(160 * facts.size());
    facts.forEach(fact -> fact.appendJson(body));
    return body.toString();
  }

  /** Appends one line of an upload's body. */
  default void appendJson(StringBuilder out) {
    List<Object> values = values();
    for (int i = 0; i < values.size(); i++) {
      String quote = values.get(i) instanceof String ? "\"" : "";
      out.append(i == 0 ? "{\"" : ",\"").append(columns().get(i)).append("\":");
      out.append(quote).append(values.get(i)).append(quote);
    }
    out.append("}\n");
  }

  /** Appends one line of a facts file. */
  default void appendLine(StringBuilder out) {
    for (Object value : values()) {
      out.append(value).append('\t');
    }
    out.setCharAt(out.length() - 1, '\n');
  }

  record Scan(
      String parcel, String depot, long at, String route, String status, long due, String signer)
      implements Fact {
    private static final List<String> COLUMNS =
        List.of("parcel", "depot", "at", "route", "status", "due", "signer");

    @Override
    public String stream() {
      return "scan";
    }

    @Override
    public List<String> columns() {
      return COLUMNS;
    }

    @Override
    public List<Object> values() {
      return List.of(parcel, depot, at, route, status, due, signer);
    }
  }

  record Dispatch(String parcel, String depot, String next, long at) implements Fact {
    private static final List<String> COLUMNS = List.of("parcel", "depot", "next", "at");

    @Override
    public String stream() {
      return "dispatch";
    }

    @Override
    public List<String> columns() {
      return COLUMNS;
    }

    @Override
    public List<Object> values() {
      return List.of(parcel, depot, next, at);
    }
  }

  record Packed(String item, String container, String depot, long at) implements Fact {
    private static final List<String> COLUMNS = List.of("item", "container", "depot", "at");

    @Override
    public String stream() {
      return "packed";
    }

    @Override
    public List<String> columns() {
      return COLUMNS;
    }

    @Override
    public List<Object> values() {
      return List.of(item, container, depot, at);
    }
  }

  /** Only in traffic {@linkplain Profile#room for the operations room}, as are the next two. */
  record Booked(String parcel, String depot, long at, String customer) implements Fact {
    @Override
    public String stream() {
      return "booked";
    }

    @Override
    public List<String> columns() {
      return List.of("parcel", "depot", "at", "customer");
    }

    @Override
    public List<Object> values() {
      return List.of(parcel, depot, at, customer);
    }
  }

  record Voided(String parcel, long scanned, String depot, long at) implements Fact {
    @Override
    public String stream() {
      return "voided";
    }

    @Override
    public List<String> columns() {
      return List.of("parcel", "scanned", "depot", "at");
    }

    @Override
    public List<Object> values() {
      return List.of(parcel, scanned, depot, at);
    }
  }

  record Moved(String container, String depot, long at) implements Fact {
    @Override
    public String stream() {
      return "moved";
    }

    @Override
    public List<String> columns() {
      return List.of("container", "depot", "at");
    }

    @Override
    public List<Object> values() {
      return List.of(container, depot, at);
    }
  }

  record Customs(String parcel, String depot, long at, String action) implements Fact {
    private static final List<String> COLUMNS = List.of("parcel", "depot", "at", "action");

    @Override
    public String stream() {
      return "customs";
    }

    @Override
    public List<String> columns() {
      return COLUMNS;
    }

    @Override
    public List<Object> values() {
      return List.of(parcel, depot, at, action);
    }
  }
}

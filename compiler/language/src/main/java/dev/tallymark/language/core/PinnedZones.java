package dev.tallymark.language.core;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.ZoneId;
import java.util.Base64;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;

/**
 * Every {@link PinnedZone}, as one symbol in a plan. A call whose zone comes from a table or a fact
 * may meet any of them, so it carries the rules of all.
 */
public final class PinnedZones {
  /** What the compiling process knows. It is made when a program first needs it. */
  private static final class Known {
    /** Zones with equal rules lie together, so that they take next to no room. */
    static final List<String> ZONES =
        Stream.concat(ZoneId.getAvailableZoneIds().stream(), PinnedZone.LINKS.keySet().stream())
            .distinct()
            .sorted()
            .map(name -> PinnedZone.pin(name).orElseThrow())
            .sorted(Comparator.comparing(zone -> zone.substring(zone.indexOf('\n'))))
            .toList();

    static final String TEXT = MARK + deflated(String.join(SEPARATOR, ZONES));

    static final PinnedZone WIDEST =
        ZONES.stream()
            .map(PinnedZone::read)
            .max(Comparator.comparingLong(PinnedZone::offsetSpread))
            .orElseThrow();
  }

  private static final String MARK = "zones:";
  private static final String SEPARATOR = ";";
  private static final int MOST_BYTES = 4 << 20;

  /** These mean the same to every process, whatever its table of zones. */
  private static final Pattern OFFSET = Pattern.compile("Z|UT|(UTC|GMT|UT)?[+-][0-9:]+");

  private final Term.Call call;
  private final Map<String, String> byName;

  /** Reads the zones of an {@link Functor#IN_ZONE}. */
  public PinnedZones(Term.Call call) {
    this.call = call;
    byName =
        Stream.of(inflated(((Term.Symbol) call.arguments().getLast()).value()).split(SEPARATOR))
            .collect(Collectors.toMap(PinnedZone::nameOf, Function.identity()));
  }

  private PinnedZones(Term.Call call, Map<String, String> byName) {
    this.call = call;
    this.byName = byName;
  }

  /** The same rules, for another call that carries them. */
  public PinnedZones forCall(Term.Call other) {
    return new PinnedZones(other, byName);
  }

  /**
   * What stands for a call of the calendar whose zone is no constant. The analysis takes no bound
   * from the call itself, so the edge of a period is given those that hold in every zone.
   */
  public static Term call(Functor functor, List<Term> arguments, Type type) {
    Term time = arguments.get(0);
    var call =
        new Term.Call(
            Functor.IN_ZONE,
            List.of(
                time,
                arguments.get(1),
                arguments.get(2),
                new Term.Symbol(functor.name()),
                new Term.Symbol(Known.TEXT)),
            type);
    if ((functor != Functor.START_OF && functor != Functor.END_OF)
        || !(arguments.get(1) instanceof Term.Symbol(String unit))) {
      return call;
    }
    var longest = new Term.Numeric(new CalendarPeriods(unit, Known.WIDEST).longest(), Type.NUMBER);
    return functor == Functor.START_OF
        ? of(Functor.MAX, of(Functor.SUBTRACT, time, longest), of(Functor.MIN, time, call))
        : of(Functor.MIN, of(Functor.ADD, time, longest), of(Functor.MAX, time, call));
  }

  /** Whether this is the very text that {@link #call} gives, which no program is charged for. */
  @SuppressWarnings({"ReferenceEquality", "StringEquality"}) // An equal one may be a program's own.
  static boolean areKnownAs(String text) {
    return text.startsWith(MARK) && text == Known.TEXT;
  }

  /** Which of the four an {@link Functor#IN_ZONE} stands for. */
  public static Functor functorOf(Term.Call call) {
    return Functor.valueOf(((Term.Symbol) call.arguments().get(3)).value());
  }

  /** The call as if it named this zone. Empty if there is none. */
  public Optional<Term.Call> in(String name) {
    return (OFFSET.matcher(name).matches()
            ? PinnedZone.pin(name)
            : Optional.ofNullable(byName.get(name)))
        .map(
            zone ->
                new Term.Call(
                    functorOf(call),
                    List.of(
                        call.arguments().get(0), call.arguments().get(1), new Term.Symbol(zone)),
                    call.type()));
  }

  private static Term of(Functor functor, Term left, Term right) {
    return new Term.Call(functor, List.of(left, right), Type.TIME);
  }

  private static String deflated(String text) {
    var bytes = new ByteArrayOutputStream();
    try (var out = new DeflaterOutputStream(bytes)) {
      out.write(text.getBytes(UTF_8));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return Base64.getEncoder().encodeToString(bytes.toByteArray());
  }

  private static String inflated(String text) {
    try (var in =
        new InflaterInputStream(
            new ByteArrayInputStream(Base64.getDecoder().decode(text.substring(MARK.length()))))) {
      return new String(in.readNBytes(MOST_BYTES), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

package dev.tallymark.tally.share;

import static java.util.Objects.requireNonNull;

import dev.tallymark.analyzer.share.SharedStage;
import dev.tallymark.engine.Engine;
import dev.tallymark.engine.Tuple;
import dev.tallymark.node.Kennel;
import dev.tallymark.node.fleet.Planned;
import dev.tallymark.node.link.Item;
import dev.tallymark.seal.Cut;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Takes each tuple of an extract once, and gets it to those programs of a twin that it can matter
 * to. Each program keeps its own engines; this is only a filter in front of them.
 */
public final class Sharing {
  /** The program that an engine belongs to. */
  public interface Owner {
    /** One of its engines has been given a tuple. */
    void handed(byte[] values);

    /** It has worked through so many tuples in a sieve, as if it had been given them. */
    void sifted(int tuples);

    /** One of its engines has work. */
    void wake();

    /** Says now and then what it answers for. */
    void charge(Share share);

    /** A cut under which the stage has been offered everything, if there is one yet. */
    @Nullable Cut cut(int stage);
  }

  /** Makes or restores an engine. */
  public interface Maker {
    Optional<Engine> make(Engine.Setup setup) throws IOException;
  }

  /** How much is shared. */
  public record Census(int filtered, int sieved, long shelfRows, long sieveRows, long keys) {}

  /** What a visit to a program counts as. */
  private static final int ROWS_A_VISIT = 16;

  /** A round among many programs is not made for less than pays for its visits. */
  private static final int BYTES_A_READER = 1_024;

  private static final int ROWS_A_CHOICE = 200;

  private final Tuning tuning;
  private final Stock stock;
  private final Chooser chooser;
  private final TreeMap<Long, List<Reader>> readers = new TreeMap<>();
  private Map<Inventory.Place, Reader.Saved> saved = Map.of();
  private @Nullable Inventory inventory;
  private boolean checkpointing;
  private boolean removed;
  private long bytesShared;
  private long bytesSince;

  // A round visits each reader, and then trims what they all have passed.
  private long visited = Long.MIN_VALUE;
  private boolean trimming;
  private boolean choosing;
  private long chosenIn;

  public Sharing(Kennel kennel, Tuning tuning) {
    stock = new Stock(kennel, tuning);
    this.tuning = tuning;
    chooser = new Chooser(stock, tuning);
  }

  /**
   * The engine of a stage, which is fed from here too. Its owner hears of each tuple that it takes.
   *
   * @param restoring whether the maker restores it from the checkpoint that was {@link #restore}d
   */
  public Optional<Engine> engine(
      Planned planned, int number, Owner owner, Maker maker, boolean restoring) throws IOException {
    Engine.Setup setup = planned.setup(number);

    SharedStage stage = SharedStage.of(planned.plan(), planned.extracts(), number);
    return maker
        .make(new Engine.Setup(setup.schema(), stage.stage(), setup.statics(), setup.since()))
        .map(
            engine ->
                add(new Reader(planned, number, stage, engine, owner, stock, tuning), restoring));
  }

  private Reader add(Reader reader, boolean restoring) {
    readers.computeIfAbsent(reader.program, _ -> new ArrayList<>()).add(reader);
    chooser.add(reader);
    if (!restoring) {
      chooser.considerSieve(reader, true);
      chooser.considerFilter(reader);
      return reader;
    }
    Reader.Saved was =
        requireNonNull(saved.remove(new Inventory.Place(reader.program, reader.number)));
    reader
        .stage
        .silence()
        .ifPresent(
            silence -> {
              reader.door(silence.witnesses()).latestStamp = was.latestWitness();
              Sieve.Kind kind = reader.sieveKind.orElseThrow();
              was.from().ifPresent(from -> reader.join(stock.sieve(kind), silence, from));
            });
    reader.filter(was.choice());
    return reader;
  }

  public void remove(long program) {
    for (Reader reader : readers.getOrDefault(program, List.of())) {
      reader.close();
      chooser.remove(reader);
      removed = true;
    }
    readers.remove(program);
  }

  public void take(Item.Shared shared) {
    if (stock.feeds.get(shared.extract()) instanceof Feed feed) {
      long before = feed.bytes;
      feed.offer(shared.tuples());
      bytesSince += feed.bytes - before;
      chooser.count(shared.tuples().size());
    }
  }

  /** A tuple has been given to one program's engines, and not to {@link #take}. */
  public void tookPrivately(Tuple tuple) {
    chooser.count(1);
    bytesSince += tuple.values().length;
  }

  /** Whether so much has come that the programs should soon hear what they answer for. */
  public boolean mayHaveGrown() {
    return bytesSince > bytesShared / 16 + (long) BYTES_A_READER * Math.max(0, readers.size() - 1);
  }

  /** The bytes of the shared tuples that the program has been offered. */
  public long bytesFor(long program) {
    return readers.getOrDefault(program, List.of()).stream().mapToLong(Reader::sharedBytes).sum();
  }

  /** Forgets and reconsiders a little, and says whether it is in the middle of a round. */
  public boolean tidy() {
    long rows = tuning.rowsATidying();
    while (!trimming && rows > 0) {
      if (readers.higherEntry(visited) instanceof Map.Entry<Long, List<Reader>> next) {
        visited = next.getKey();
        next.getValue().forEach(this::visit);
        rows -= choosing ? ROWS_A_CHOICE : ROWS_A_VISIT;
      } else {
        reckon();
      }
    }
    if (trimming && trim()) {
      charge();
      trimming = false;
      visited = Long.MIN_VALUE;
      choosing = chosenIn != chooser.epoch();
      chosenIn = chooser.epoch();
      return choosing;
    }
    return true;
  }

  private void visit(Reader reader) {
    // A checkpoint has the sieves as of its start, and the engines as of later.
    if (!checkpointing && (choosing || chooser.hasSieve(reader))) {
      chooser.considerSieve(reader, false);
    }
    if (choosing) {
      chooser.considerFilter(reader);
      reader.age();
    }
    reader.tidy();
  }

  private void reckon() {
    if (inventory == null
        && (removed || stock.shelves.values().stream().anyMatch(s -> s.ways.isEmpty()))) {
      stock.dropUnread();
      removed = false;
    }
    for (Shelf shelf : stock.shelves.values()) {
      shelf.reckon();
    }

    trimming = true;
  }

  private void charge() {
    stock.shelves.values().forEach(Shelf::charge);
    stock.sieves.values().forEach(Sieve::charge);
    bytesShared = 0;
    bytesSince = 0;
    for (List<Reader> stages : readers.values()) {
      Share share = Share.NONE;
      for (Reader reader : stages) {
        share = share.plus(reader.share());
      }
      bytesShared += share.onHeap() + share.onDisk();
      stages.getFirst().owner.charge(share);
    }
  }

  /** Says whether it has got to the end. */
  private boolean trim() {
    int left = tuning.rowsATidying();
    for (Shelf shelf : stock.shelves.values()) {
      left = left > 0 ? shelf.trim(left) : 0;
    }
    for (Sieve sieve : stock.sieves.values()) {
      left = left > 0 ? sieve.trim(left) : 0;
    }
    return left > 0;
  }

  /** To be called when the twin notes what it has been given. */
  public void beginCheckpoint() {
    checkpointing = true;
    inventory = new Inventory(stock, readers.values().stream().flatMap(List::stream).toList());
  }

  /**
   * Gives the next few of its sections, which come before any program's, and says if that was all.
   */
  public boolean saveSome(Consumer<byte[]> sections) {
    if (inventory != null && inventory.saveSome(sections, tuning.rowsASave())) {
      inventory = null;
    }
    return inventory == null;
  }

  /** It has been committed, or given up. */
  public void endCheckpoint() {
    checkpointing = false;
    if (inventory != null) {
      inventory.abandon();
      inventory = null;
    }
  }

  /** Before any engine is made. */
  public void restore(Iterator<InputStream> sections) throws IOException {
    saved = Inventory.read(sections, stock);
    removed = true;
  }

  /** After the last program has been removed. */
  public void stop() {
    endCheckpoint();
    stock.dropUnread();
  }

  public Census census() {
    List<Reader> all = readers.values().stream().flatMap(List::stream).toList();
    return new Census(
        (int) all.stream().filter(reader -> !reader.semiJoin.ways().isEmpty()).count(),
        (int) all.stream().filter(Reader::isSieved).count(),
        stock.shelves.values().stream().mapToLong(shelf -> shelf.rack.size()).sum(),
        stock.sieves.values().stream().mapToLong(s -> s.mesh.rack.size()).sum(),
        all.stream().flatMap(r -> r.semiJoin.ways().stream()).mapToLong(Way::keys).sum());
  }
}

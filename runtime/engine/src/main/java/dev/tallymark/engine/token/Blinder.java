package dev.tallymark.engine.token;

import static java.util.Objects.requireNonNull;

import dev.tallymark.analyzer.plan.Stage;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.engine.Runaway;
import dev.tallymark.engine.Tuple;
import dev.tallymark.engine.Values;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Term;
import dev.tallymark.seal.Invariant;
import dev.tallymark.seal.Out;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Puts tokens in place of the blinded values of tuples that are about to leave a depot. A tuple is
 * routed only afterwards, so that its shard tells nothing of the value. One thread may use it.
 */
public final class Blinder {
  /**
   * Four times what a fact may hold. It does not follow the heap, since the smallest depot may be
   * asked to disclose what the largest has made, and copies it several times.
   */
  private static final int MAX_VALUE_BYTES = 256 << 10;

  private static final byte[] NOTHING = {};

  private final Optional<TokenCipher> shared;
  private final Values.Reader reader = new Values.Reader();
  private Out out = new Out();

  /** The latest value and its token. One fact often gives tuples for several programs in a row. */
  private byte[] value = new byte[Token.SHORT_BYTES];

  private int valueLength = -1;
  private byte[] token = {};
  private int tokenLength;
  private @Nullable TokenCipher own;

  /** Without a cipher it throws for any tuple that has a blinded column. */
  public Blinder(Optional<TokenCipher> cipher) {
    shared = cipher;
  }

  /** One for another thread. Any thread may call this, and it costs nothing until it is used. */
  public Blinder copy() {
    return new Blinder(shared);
  }

  /** For each send of a depots' stage, the columns that leave as tokens. */
  public static int[][] columnsOf(Stage stage) {
    var relations = new HashMap<String, Relation>();
    stage.tables().forEach(table -> relations.put(table.relation().name(), table.relation()));
    return stage.sends().stream()
        .map(send -> requireNonNull(relations.get(send.relation())))
        .map(relation -> relation.columnsWith(Column.Role.BLINDED))
        .toArray(int[][]::new);
  }

  /** The stage with the value of each token that its rows name. */
  public Stage reveal(Stage stage) {
    return stage.with(
        stage.tables(),
        stage.strata().stream().map(steps -> steps.stream().map(this::reveal).toList()).toList());
  }

  private Step reveal(Step step) {
    if (!(step instanceof Step.Join(var head, var body)) || !body.isEmpty()) {
      return step;
    }
    List<Term> values =
        head.arguments().stream()
            .map(term -> Token.namedBy(term).map(this::valueOf).orElse(term))
            .toList();
    return new Step.Join(new Literal.Atom(head.relation(), values, head.span()), body);
  }

  private Term valueOf(Token blinded) {
    own = own == null ? shared.orElseThrow().copy() : own;
    return new Term.Symbol(own.reveal(blinded).orElseThrow());
  }

  /** The columns are in ascending order. Throws {@link Runaway} if a value is too long. */
  public Tuple blind(Tuple tuple, int[] columns) {
    return columns.length == 0
        ? tuple
        : new Tuple(blind(tuple.values(), columns, MAX_VALUE_BYTES), tuple.stamp(), tuple.need());
  }

  /** The same for the values of a stored fact, which are never too long. */
  public byte[] blind(byte[] values, int[] columns) {
    return blind(values, columns, Integer.MAX_VALUE);
  }

  private byte[] blind(byte[] values, int[] columns, int longest) {
    out.clear();
    reader.open(values);
    int copied = 0;
    for (int column = 0, next = 0; next < columns.length; column++) {
      int start = reader.position();
      boolean isSymbol = reader.next();
      if (column == columns[next]) {
        Invariant.check(isSymbol, "only a symbol has a token");
        if (reader.length() > longest) {
          reader.open(NOTHING);
          throw new Runaway(
              "a symbol of more than %d KiB that is computed from a blinded value cannot be sent"
                  .formatted(longest >> 10));
        }
        out.raw(values, copied, start - copied);
        makeToken(values, reader.start(), reader.length());
        Values.writeSymbol(out, token, 0, tokenLength);
        copied = reader.position();
        next++;
      }
    }
    byte[] blinded = out.raw(values, copied, values.length - copied).toBytes();
    if (blinded.length > MAX_VALUE_BYTES) {
      // No quota counts what is kept here.
      out = new Out();
      reader.open(NOTHING);
    }
    return blinded;
  }

  /** How many bytes {@link #putToken} may need for a symbol of this length. */
  public static int roomFor(int length) {
    return Values.MAX_HEAD_BYTES + TokenCipher.maxTokenBytes(length);
  }

  /**
   * Puts the token of the text that lies here at the start of the target, in the form of {@link
   * Values}, and returns where it ends.
   */
  public int putToken(byte[] utf8, int from, int length, byte[] target) {
    makeToken(utf8, from, length);
    return Values.putSymbol(target, 0, token, 0, tokenLength);
  }

  private void makeToken(byte[] utf8, int from, int length) {
    if (length != valueLength || !Arrays.equals(utf8, from, from + length, value, 0, length)) {
      if (token.length < TokenCipher.maxTokenBytes(length)) {
        token = new byte[TokenCipher.maxTokenBytes(length)];
        value = new byte[token.length];
      }
      own = own == null ? shared.orElseThrow().copy() : own;
      tokenLength = own.blind(utf8, from, length, token, 0);
      System.arraycopy(utf8, from, value, 0, length);
      valueLength = length;
    }
  }
}

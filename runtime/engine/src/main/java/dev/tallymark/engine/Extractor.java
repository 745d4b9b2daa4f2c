package dev.tallymark.engine;

import dev.tallymark.analyzer.plan.Stage;
import dev.tallymark.engine.run.SharedExtractor;
import dev.tallymark.language.core.Schema;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Runs many stateless stages over the same facts, and decodes a fact once for all of them. It is
 * for cheap stages only: one that needs much work for a fact fails, and has to be given an {@link
 * Engine}.
 */
public interface Extractor {
  /** One stage, ready to be applied. */
  interface Lens {
    /**
     * Sends what follows from the current fact.
     *
     * @return false if the fuel ran out or a bound was passed. It must then be closed.
     */
    boolean apply(long fuel);

    void close();
  }

  static Extractor create(Schema schema) {
    return new SharedExtractor(schema);
  }

  /** For a stateless stage. It heeds no {@code since}: each tuple has its fact's clock as stamp. */
  Lens lens(Stage stage, Map<String, List<byte[]>> statics, Consumer<Tuple> sink);

  /** Makes this the current fact. */
  void show(int stream, byte[] fact);

  /** The fuel that its lenses have used. */
  long work();

  /** How often a functor had no value. */
  long undefinedResults();
}

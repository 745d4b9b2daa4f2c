package dev.tallymark.analyzer.share;

/**
 * A send of the depots' stage whose tuples each follow from one fact. Programs that have equal
 * extracts share them. A tuple's stamp is its fact's clock, so {@code since} can be applied later.
 *
 * @param send its position among that stage's sends. Two sends of a plan may be one extract.
 * @param form a stateless stage with that send alone
 */
public record Extract(int send, Form form) {
  public long id() {
    return form.id();
  }
}

package dev.tallymark.node.fleet;

/**
 * A running program.
 *
 * @param id the version of the catalog that added it. So a node can tell a program that is gone
 *     from one that it has not heard of yet.
 */
public record Deployment(long id, String name, String source, long since) {}

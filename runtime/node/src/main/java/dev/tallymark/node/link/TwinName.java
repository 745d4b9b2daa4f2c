package dev.tallymark.node.link;

/** One of the two copies of a shard, by the tally node that runs it. */
public record TwinName(int shard, String node) {}

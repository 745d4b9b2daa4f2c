/** Lets a recursion on one shard follow links that lie on all shards. */
package dev.tallymark.tally.links;

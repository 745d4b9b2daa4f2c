/** Keeps all that needs a blinded value at its depot, and checks that shards need only tokens. */
package dev.tallymark.analyzer.blind;

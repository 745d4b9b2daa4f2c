package dev.tallymark.server.host;

import dev.tallymark.node.fleet.Catalog;

/** A node's state machines: its view of the catalog, and the one that plays its role. */
public record Machines<R>(Catalog catalog, R role) {}

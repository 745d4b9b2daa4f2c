/** The real clock, disk and network that a node's state machines are handed. */
package dev.tallymark.server.host;

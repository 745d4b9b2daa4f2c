/** What depots and tally nodes share to answer a lookup: its messages, and its bounded engine. */
package dev.tallymark.node.lookup;

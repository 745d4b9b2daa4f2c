/** What every node is handed: clock, randomness, network, disk and catalog. */
package dev.tallymark.node;

/** A seeded world with virtual time: clock, network, disk and catalog. */
package dev.tallymark.fakes;

/** Northgate traffic, and the runs that measure and check a cluster under it. */
package dev.tallymark.bench;

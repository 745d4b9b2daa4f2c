/**
 * Arrangements keep the rows of a stream once, indexed by key, for every program that reads them.
 * Engines search them in place, and batch operators discard the rows that cannot lead to a result.
 */
package dev.tallymark.engine.arrange;

/** Rows indexed by the closes that they wait for. */
package dev.tallymark.engine.wait;

/** A depot's replicated log, and its part of each plan. */
package dev.tallymark.depot;

/** The steps of a stage, wired to its tables and run in order. */
package dev.tallymark.engine.run;

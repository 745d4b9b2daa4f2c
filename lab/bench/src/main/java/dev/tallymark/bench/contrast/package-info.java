/** The benchmark: open-loop Northgate traffic against a real fleet, with every answer checked. */
package dev.tallymark.bench.contrast;

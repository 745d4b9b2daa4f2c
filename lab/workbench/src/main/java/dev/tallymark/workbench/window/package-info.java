/** Measures a twin with a real window of parcels. It needs both the engine and the real host. */
package dev.tallymark.workbench.window;

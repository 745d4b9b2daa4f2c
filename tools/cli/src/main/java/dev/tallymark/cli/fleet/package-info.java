/** The commands that lay out, start and stop a fleet. */
package dev.tallymark.cli.fleet;

/** The commands that call a running fleet. */
package dev.tallymark.cli.remote;

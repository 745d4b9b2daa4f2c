/** Envelopes over TCP, between the processes of a fleet. */
package dev.tallymark.server.wire;

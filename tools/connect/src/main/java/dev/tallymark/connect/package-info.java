/** Connectors: Kafka at either end of a fleet, and webhooks. */
package dev.tallymark.connect;

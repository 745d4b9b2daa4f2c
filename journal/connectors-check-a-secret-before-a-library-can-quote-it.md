# Connectors check what holds a secret before a library can quote it

**The problem.** A JDBC URL with a `%` in its password was taken for an outage, and logged whole once a second. Reading the libraries' errors for the same kind gave more cases: the JDBC driver's own log, a server that says `role "ann;password=…" does not exist`, picocli on a bad URL or an unknown option, Java's HTTP client on a bad header, Kafka on a malformed `sasl.jaas.config`, and our own list of nodes that gave no reply.

| option | |
| --- | --- |
| replace known secrets in all output | a malformed value is just the case in which we cannot tell which part is the secret. A short password would also show by the words that it blanks out |
| log only the classes of exceptions | nobody could mend anything |
| **parse each such value first, with the library's own parser, and refuse it in our words** | chosen. The error says what form is wanted, and quotes nothing |

A usage error now quotes only the names of options. A webhook's URL may have a user and password, which are sent as curl sends them; Java's client had dropped them in silence.

**The check** is `SecretsTest`, model-written. It starts a real process for each mistake, so that it sees what the libraries log too.

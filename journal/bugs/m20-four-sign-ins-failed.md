# M20: four sign-ins failed

| what failed | cause | fix | test |
| --- | --- | --- | --- |
| Kafka's OAUTHBEARER, with `NoClassDefFoundError` | Kafka's client needs jose4j and Jackson 2, and does not bring them. The tests had them from the broker | The connectors ship both | `KafkaSignInIT`, which runs the shipped jars |
| Kerberos, in a release only | `jdk.security.jgss` is loaded as a service, so `jdeps` did not list it | `bin/release` names it | `BuildScriptsTest` asks the JDK which module provides GSSAPI. No test of ours starts a KDC |
| `sasl.jaas.config=${file:…}` was refused as malformed | Our check, which keeps a password out of Kafka's error, ran on the text before providers filled it in | It runs on what Kafka's `AbstractConfig` has resolved | `KafkaSignInIT` |
| One key on an unknown curve at an OIDC provider gave every token 503 | The key set was parsed as a whole | Each key is parsed by itself, and one that cannot be read is ignored, as RFC 7517 says | `OidcSignInTest` |

package dev.tallymark.cli.fleet;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallymark.server.config.BadConfig;
import dev.tallymark.server.config.Endpoint;
import dev.tallymark.server.config.FleetDir;
import dev.tallymark.server.config.Keys;
import dev.tallymark.server.wire.Tls;
import java.io.IOException;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/** A fleet's own certificate authority. It signs one certificate for each process. */
final class Authority {
  private static final Duration OWN_LIFE = Duration.ofDays(20 * 365);
  private static final Duration NODE_LIFE = Duration.ofDays(825);

  private final Keys keys;
  private final X509CertificateHolder certificate;
  private final PrivateKey key;

  Authority(Keys keys) throws IOException {
    this.keys = keys;
    if (!Files.exists(keys.authorityKeyFile())) {
      throw new BadConfig(
          "There is no %s. Run this where a fleet with TLS was founded."
              .formatted(keys.authorityKeyFile()));
    }
    certificate = (X509CertificateHolder) read(keys.authorityFile());
    key = new JcaPEMKeyConverter().getPrivateKey((PrivateKeyInfo) read(keys.authorityKeyFile()));
  }

  static Authority found(Keys keys) throws IOException {
    try {
      KeyPair pair = newPair();
      var name = new X500Name("CN=Tallymark fleet " + serial().toString(36));
      X509v3CertificateBuilder draft =
          draft(name, name, pair.getPublic(), OWN_LIFE)
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
              .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
      write(keys.authorityKeyFile(), new JcaPKCS8Generator(pair.getPrivate(), null));
      write(keys.authorityFile(), sign(draft, pair.getPrivate()));
    } catch (GeneralSecurityException | OperatorCreationException e) {
      throw new IllegalStateException("every JDK has P-256", e);
    }
    return new Authority(keys);
  }

  /** Those that have none yet, if the fleet uses TLS. */
  static void certifyNew(Keys keys, List<Endpoint> processes) throws IOException {
    if (keys.useTls()) {
      var authority = new Authority(keys);
      for (Endpoint process : processes) {
        if (!Files.exists(keys.fileOf(process.host(), process.name()))) {
          authority.certify(process.host(), process.name());
        }
      }
    }
  }

  /** The same, and later than any that it had, since a certificate's times are whole seconds. */
  void certifyAnew(Endpoint process) throws IOException, InterruptedException {
    Thread.sleep(1_000 - System.currentTimeMillis() % 1_000);
    certify(process.host(), process.name());
  }

  /** With a new key, in place of any that it had. */
  void certify(String host, String name) throws IOException {
    int kind = IPAddress.isValid(host) ? GeneralName.iPAddress : GeneralName.dNSName;
    var uses = new KeyPurposeId[] {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
    try {
      KeyPair pair = newPair();
      X509v3CertificateBuilder draft =
          draft(certificate.getSubject(), new X500Name("CN=" + name), pair.getPublic(), NODE_LIFE)
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
              .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
              .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(uses))
              .addExtension(
                  Extension.subjectAlternativeName,
                  false,
                  new GeneralNames(new GeneralName(kind, host)))
              .addExtension(
                  Extension.authorityKeyIdentifier,
                  false,
                  new JcaX509ExtensionUtils()
                      .createAuthorityKeyIdentifier(certificate.getSubjectPublicKeyInfo()));
      write(
          keys.fileOf(host, name),
          new JcaPKCS8Generator(pair.getPrivate(), null),
          sign(draft, key));
    } catch (GeneralSecurityException | OperatorCreationException e) {
      throw new IllegalStateException("every JDK has P-256", e);
    }
  }

  @SuppressWarnings("JavaUtilDate") // The library takes nothing else.
  private static X509v3CertificateBuilder draft(
      X500Name issuer, X500Name subject, PublicKey key, Duration life)
      throws IOException, GeneralSecurityException {
    Instant now = Instant.now();
    return new JcaX509v3CertificateBuilder(
            issuer,
            serial(),
            Date.from(now.minus(Tls.BACKDATED)),
            Date.from(now.plus(life)),
            subject,
            key)
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(key));
  }

  private static X509CertificateHolder sign(X509v3CertificateBuilder draft, PrivateKey signer)
      throws OperatorCreationException {
    return draft.build(new JcaContentSignerBuilder("SHA256withECDSA").build(signer));
  }

  private static KeyPair newPair() throws GeneralSecurityException {
    var generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"));
    return generator.generateKeyPair();
  }

  private static BigInteger serial() {
    return new BigInteger(96, new SecureRandom());
  }

  private static Object read(Path file) throws IOException {
    try (var parser = new PEMParser(Files.newBufferedReader(file))) {
      return parser.readObject();
    }
  }

  private static void write(Path file, Object... parts) throws IOException {
    var text = new StringWriter();
    try (var pem = new JcaPEMWriter(text)) {
      for (Object part : parts) {
        pem.writeObject(part);
      }
    }
    FleetDir.write(file, text.toString().getBytes(UTF_8));
  }
}

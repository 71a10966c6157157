package io.wharf.server.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.nio.file.Path;
import java.security.KeyStore;
import javax.net.ssl.KeyManagerFactory;

/** Self-signed certificates for the servers of tests. */
final class TestCertificates {
  private TestCertificates() {}

  /** Stores a new key pair in {@code directory}. */
  static KeyStore createKeyStore(Path directory) throws Exception {
    Path keyFile = directory.resolve("key.p12");
    assertThat(
            new ProcessBuilder(
                    System.getProperty("java.home") + "/bin/keytool",
                    "-genkeypair",
                    "-keyalg",
                    "EC",
                    "-dname",
                    "CN=localhost",
                    "-keystore",
                    keyFile.toString(),
                    "-storepass",
                    "unused")
                .start()
                .waitFor())
        .isZero();
    return KeyStore.getInstance(keyFile.toFile(), "unused".toCharArray());
  }

  static SslContext createServerContext(KeyStore keyStore) throws Exception {
    KeyManagerFactory keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
    keys.init(keyStore, "unused".toCharArray());
    return SslContextBuilder.forServer(keys).build();
  }
}

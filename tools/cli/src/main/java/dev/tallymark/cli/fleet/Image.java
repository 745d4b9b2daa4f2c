package dev.tallymark.cli.fleet;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.tallymark.node.Build;
import dev.tallymark.server.DepotRehearsal;
import dev.tallymark.server.Rehearsal;
import dev.tallymark.server.config.FleetDir;
import dev.tallymark.server.config.Keys;
import dev.tallymark.server.wire.Address;
import io.netty.util.internal.PlatformDependent;
import java.io.IOException;
import java.io.InputStream;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.jar.JarFile;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import java.util.zip.ZipOutputStream;
import org.rocksdb.util.Environment;

/**
 * All that a fleet's processes run from: jars, native libraries and the JVM's cache of classes.
 * Each fleet has its own, because a build overwrites jars in place, under running JVMs. It is made
 * once for each build, and linked from there.
 */
record Image(Path directory) {

  /** Not called a jar, and so not on the class path: only a tally node opens it, when asked. */
  private static final String CONSOLE = "console.zip";

  private static final int REHEARSAL_SECONDS = 90;
  private static final Pattern UNUSED =
      Pattern.compile(
          "(duckdb|picocli|org.eclipse.lsp4j|gson|"
              + "bc(pkix|prov|util)|tallymark-(workbench|bench|client|oracle|simulator|fakes)).*");

  /** They read tables. */
  private static final Pattern TALLY_ONLY = Pattern.compile("commons-(csv|io|codec).*");

  static Image install(FleetDir dir) throws IOException, InterruptedException {
    Path build = buildDirectory();
    List<Path> jars = jars(build);
    boolean tls = new Keys(dir).useTls();
    String version = version(jars);
    Path own = dir.root().resolve("runtime").resolve(version);
    if (Files.exists(own)) {
      return new Image(own);
    }
    if (!Files.isWritable(build)) {
      make(jars, own, tls);
      return new Image(own);
    }
    Path shared = build.resolve(tls ? "images-with-tls" : "images").resolve(version);
    try (var _ = Folders.lock(shared.resolveSibling("lock"))) {
      if (!Files.exists(shared)) {
        make(jars, shared, tls);
        Folders.deleteAllBut(shared);
      }
      Path draft = draftOf(own);
      for (Path file : Folders.list(shared)) {
        // The class cache is valid only for jars with the times that it saw.
        Folders.linkOrCopy(file, draft.resolve(name(file)));
      }
      publish(draft, own);
    }
    return new Image(own);
  }

  // From the manifest, since the build's directory may also hold jars of earlier builds.
  private static List<Path> jars(Path build) throws IOException {
    try (var main = new JarFile(build.resolve("tallymark.jar").toFile())) {
      return Stream.of(main.getManifest().getMainAttributes().getValue("Class-Path").split(" "))
          .map(build::resolve)
          .filter(jar -> !UNUSED.matcher(name(jar)).matches())
          .toList();
    }
  }

  /** The options that make a JVM run from this image. */
  List<String> options(boolean isTally) throws IOException {
    var options = new ArrayList<>(locations(isTally));
    options.add("-D" + Build.PROPERTY + "=" + buildName());
    options.add("-Dtallymark.console=" + directory.resolve(CONSOLE));
    Path cache = cacheIn(directory, isTally);
    if (Files.exists(cache)) {
      options.add("-XX:AOTCache=" + cache);
      // At the address that it was made for, its pages are shared and not patched by each process.
      options.addAll(List.of("-XX:+UnlockDiagnosticVMOptions", "-XX:ArchiveRelocationMode=0"));
      // A cache that does not fit is only slower.
      options.addAll(List.of("-Xlog:aot*=off", "-Xlog:cds*=off"));
    }
    return options;
  }

  /** The release, if it is one, and a checksum of the product's own jars. */
  private String buildName() throws IOException {
    var sum = new CRC32();
    for (Path jar : Folders.list(directory)) {
      if (name(jar).startsWith("tallymark")) {
        sum.update(Files.readAllBytes(jar));
      }
    }
    return System.getProperty("tallymark.version", "source")
        + "+"
        + HexFormat.of().toHexDigits((int) sum.getValue());
  }

  private List<String> locations(boolean isTally) throws IOException {

    String classPath =
        Folders.list(directory).stream()
            .filter(jar -> isTally || !TALLY_ONLY.matcher(name(jar)).matches())
            .map(Path::toString)
            .filter(file -> file.endsWith(".jar"))
            .collect(Collectors.joining(":"));
    return List.of("-Djava.library.path=" + directory, "-cp", classPath);
  }

  private static void make(List<Path> jars, Path directory, boolean tls)
      throws IOException, InterruptedException {
    Path draft = draftOf(directory);
    for (Path jar : jars) {
      if (name(jar).startsWith("rocksdbjni")) {
        split(jar, draft, "librocksdbjni", Environment.getJniLibraryFileName("rocksdb"));
      } else if (name(jar).startsWith("zstd-jni") && Environment.isUnix()) {
        String platform =
            System.getProperty("os.name").toLowerCase(Locale.ROOT)
                + "/"
                + System.getProperty("os.arch");
        split(jar, draft, "libzstd-jni", platform + "/libzstd-jni");
      } else if (name(jar).startsWith("netty-tcnative-boringssl")) {
        String platform =
            PlatformDependent.normalizedOs() + "_" + PlatformDependent.normalizedArch();
        split(jar, draft, "netty_tcnative", "META-INF/native/libnetty_tcnative_" + platform);
      } else if (name(jar).startsWith("tallymark-console")) {
        Files.copy(jar, draft.resolve(CONSOLE));
      } else {
        Files.copy(jar, draft.resolve(name(jar)));
      }
    }
    new Image(draft).rehearse(tls);
    publish(draft, directory);
  }

  /** An image is known by its name alone, so it gets that only once its files are durable. */
  static void publish(Path draft, Path directory) throws IOException {
    for (Path file : Folders.list(draft)) {
      Folders.sync(file);
    }
    Folders.sync(draft);
    Files.move(draft, directory);
    Folders.sync(directory.resolve(".."));
    Folders.sync(directory.resolve("../.."));
  }

  /**
   * Left in the jar, a native library would be unpacked by every process for itself.
   *
   * @param anyLibrary is in the name of the library of every platform
   * @param ownLibrary is how the path of this platform's starts
   */
  private static void split(Path jar, Path directory, String anyLibrary, String ownLibrary)
      throws IOException {
    try (var whole = new ZipFile(jar.toFile());
        var classes = new ZipOutputStream(Files.newOutputStream(directory.resolve(name(jar))))) {
      for (ZipEntry entry : Collections.list(whole.entries())) {
        try (InputStream content = whole.getInputStream(entry)) {
          if (entry.getName().startsWith(ownLibrary)) {
            Files.copy(content, directory.resolve(name(Path.of(entry.getName()))));
          } else if (!entry.getName().contains(anyLibrary)) {
            classes.putNextEntry(new ZipEntry(entry.getName()));
            content.transferTo(classes);
          }
        }
      }
    }
  }

  private void rehearse(boolean tls) throws IOException, InterruptedException {
    System.err.println("Preparing the nodes' class cache, once for this build...");
    Path stage = Files.createTempDirectory("tallymark-rehearsal");
    if (tls) {
      Authority authority = Authority.found(new Keys(new FleetDir(stage)));
      for (String node : Rehearsal.NODES) {
        authority.certify(Address.LOOPBACK, node);
      }
    }
    var log = ProcessBuilder.Redirect.appendTo(directory.resolve("rehearsal.log").toFile());
    List<Process> processes =
        ProcessBuilder.startPipeline(
            List.of(
                rehearsal(stage, true).redirectError(log),
                rehearsal(stage, false).redirectError(log).redirectOutput(log)));
    try {
      keepCache(processes.getFirst(), cacheIn(stage, true));
      keepCache(processes.getLast(), cacheIn(stage, false));
    } finally {
      for (Process process : processes) {
        process.descendants().forEach(ProcessHandle::destroyForcibly);
        process.destroyForcibly().waitFor();
      }
      Folders.delete(stage);
    }
  }

  private ProcessBuilder rehearsal(Path stage, boolean isTally) throws IOException {
    var command =
        new ArrayList<>(List.of(Jvm.java(), "-XX:AOTCacheOutput=" + cacheIn(stage, isTally)));
    command.addAll(Jvm.depot(Jvm.DEPOT_HEAP));
    command.addAll(locations(isTally));
    command.add((isTally ? Rehearsal.class : DepotRehearsal.class).getName());
    command.add(stage.toString());
    return new ProcessBuilder(command);
  }

  private void keepCache(Process maker, Path cache) throws IOException, InterruptedException {
    if (maker.waitFor(REHEARSAL_SECONDS, TimeUnit.SECONDS) && Files.exists(cache)) {
      Files.move(cache, directory.resolve(name(cache)));
    }
  }

  private static Path cacheIn(Path folder, boolean isTally) {
    return folder.resolve(isTally ? "tally.aot" : "depot.aot");
  }

  private static Path draftOf(Path directory) throws IOException {
    Path draft = directory.resolveSibling("draft");
    Folders.delete(draft);
    return Files.createDirectories(draft);
  }

  // Others' jars have their version in their name.
  private static String version(List<Path> jars) throws IOException {
    var sum = new CRC32();
    sum.update((Jvm.java() + Runtime.version() + Jvm.depot(Jvm.DEPOT_HEAP)).getBytes(UTF_8));
    for (Path jar : jars) {
      sum.update(
          name(jar).startsWith("tallymark") ? Files.readAllBytes(jar) : name(jar).getBytes(UTF_8));
    }
    return HexFormat.of().toHexDigits((int) sum.getValue());
  }

  private static Path buildDirectory() {
    try {
      Path jar = Path.of(Image.class.getProtectionDomain().getCodeSource().getLocation().toURI());
      return requireNonNull(jar.getParent());
    } catch (URISyntaxException e) {
      throw new IllegalStateException(e);
    }
  }

  private static String name(Path file) {
    return String.valueOf(file.getFileName());
  }
}

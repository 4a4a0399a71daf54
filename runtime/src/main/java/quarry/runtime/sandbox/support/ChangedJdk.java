package quarry.runtime.sandbox.support;

import static java.lang.classfile.ClassFile.ACC_STATIC;
import static java.lang.constant.ConstantDescs.CD_String;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.CLASS_INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.instrument.ClassDefinition;
import java.nio.file.FileSystem;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The JDK's classes as the {@linkplain Buckets agent} changes them. Making them takes a fifth of a
 * second, so a build's jar holds them for the JDK that built it. They are the strings of a class,
 * which the class archive has ready: reading a resource would mean opening the jar.
 */
public final class ChangedJdk {
  private static final String HOLDER =
      ChangedJdk.class.getName()
          + "Of"
          + (System.getProperty("java.vm.vendor") + Runtime.version()).replaceAll("\\W", "_");

  /** A class's string has at most 65,535 bytes, and each of these takes up to two. */
  private static final int PIECE_BYTES = 32_000;

  private static final Map<String, String> HELD = new LinkedHashMap<>();

  private ChangedJdk() {}

  /** For the build. */
  public static void addTo(FileSystem jar) throws IOException, ClassNotFoundException {
    List<ClassDefinition> classes = Buckets.changeClasses();
    byte[] holder =
        ClassFile.of()
            .build(
                ClassDesc.of(HOLDER),
                out ->
                    out.withMethodBody(
                        CLASS_INIT_NAME, MTD_void, ACC_STATIC, code -> handOver(classes, code)));
    Files.write(jar.getPath(HOLDER.replace('.', '/') + ".class"), holder);
  }

  private static void handOver(List<ClassDefinition> classes, CodeBuilder code) {
    for (ClassDefinition each : classes) {
      String file = new String(each.getDefinitionClassFile(), ISO_8859_1);
      for (int at = 0; at < file.length(); at += PIECE_BYTES) {
        code.loadConstant(each.getDefinitionClass().getName())
            .loadConstant(file.substring(at, Math.min(file.length(), at + PIECE_BYTES)))
            .invokestatic(
                Platform.describe(ChangedJdk.class),
                "take",
                MethodTypeDesc.of(CD_void, CD_String, CD_String));
      }
    }
    code.return_();
  }

  /** For the holder's initialiser. */
  static void take(String className, String piece) {
    HELD.merge(className, piece, String::concat);
  }

  /** Call it once. */
  static List<ClassDefinition> classes() throws IOException, ClassNotFoundException {
    try {
      Class.forName(HOLDER);
    } catch (ClassNotFoundException ofAnotherJdkOrNoBuild) {
      return Buckets.changeClasses();
    }
    List<ClassDefinition> classes = new ArrayList<>();
    for (var each = HELD.entrySet().iterator(); each.hasNext(); each.remove()) {
      Map.Entry<String, String> held = each.next();
      classes.add(
          new ClassDefinition(Class.forName(held.getKey()), held.getValue().getBytes(ISO_8859_1)));
    }
    return classes;
  }
}

package quarry.runtime.sandbox.rewrite;

import static java.lang.constant.ConstantDescs.CD_String;
import static java.lang.constant.ConstantDescs.CD_boolean;

import java.lang.classfile.ClassBuilder;
import java.lang.classfile.ClassFile;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import quarry.runtime.sandbox.classes.JobClass;
import quarry.runtime.sandbox.classes.Reach;
import quarry.runtime.sandbox.classes.ReviewedLibraries;
import quarry.runtime.sandbox.support.AddedNames;

/**
 * Where the checks on a job's static fields keep their state. The flags are static final fields
 * that an initialiser sets as it returns, so compiled code checks them for nothing. Each has a name
 * of its own in the job, so that code can reach it through any subclass.
 */
final class StaticLayout {
  private static final int FLAG_ACCESS =
      ClassFile.ACC_PUBLIC | ClassFile.ACC_STATIC | ClassFile.ACC_FINAL | ClassFile.ACC_SYNTHETIC;

  private final Map<JobClass, String> readyFlags = new HashMap<>();
  private final Map<JobClass.Field, String> unreadableFlags = new HashMap<>();
  private final Map<JobClass, Holder> holders = new HashMap<>();

  StaticLayout(Reach reach) {
    for (JobClass type : reach.present()) {
      if (type.perTask.hasHolder() && !reach.checker.isUninitialised(type)) {
        holders.put(type, new Holder(type, holders.size(), reach.classes));
      }
      JobClass.Method initialiser = type.initialiser();
      if (initialiser == null || !reach.isReached(initialiser)) {
        continue;
      }
      if (refusesCycles(type, reach) || mayFreezeEarly(type, reach)) {
        readyFlags.put(type, AddedNames.RESERVED + "ready" + readyFlags.size());
      }
      for (JobClass.Field field : type.fields.values()) {
        if (field.isStatic()
            && !field.isPerTask()
            && StaticTypes.mayBeMutable(field.type(), reach.classes)) {
          unreadableFlags.put(field, AddedNames.RESERVED + "unreadable" + unreadableFlags.size());
        }
      }
    }
  }

  /** The main class is the first in plain Java too, so a cycle through it has only one order. */
  static boolean refusesCycles(JobClass type, Reach reach) {
    return !ReviewedLibraries.include(type, reach.classes) && type != reach.main();
  }

  /** Whether a marked initialiser can run while this class is unfinished, and read its fields. */
  static boolean mayFreezeEarly(JobClass type, Reach reach) {
    return type == reach.main()
        ? reach.present().stream().anyMatch(it -> it.perTaskInitialiser() != null)
        : !type.perTask.stretches().isEmpty();
  }

  /** The flag that says that the class's initialiser has returned, if any check asks. */
  @Nullable String readyFlagOf(JobClass type) {
    return readyFlags.get(type);
  }

  /** The flag that says why the field could not be frozen, unless its type rules that out. */
  @Nullable String unreadableFlagOf(JobClass.Field field) {
    return unreadableFlags.get(field);
  }

  @Nullable Holder holderOf(JobClass type) {
    return holders.get(type);
  }

  void writeFlags(JobClass type, ClassBuilder out) {
    if (readyFlags.containsKey(type)) {
      out.withField(readyFlags.get(type), CD_boolean, FLAG_ACCESS);
    }
    type.fields.values().stream()
        .filter(unreadableFlags::containsKey)
        .forEach(field -> out.withField(unreadableFlags.get(field), CD_String, FLAG_ACCESS));
  }
}

package quarry.cli.job;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import quarry.cli.Exit;
import quarry.cli.Output;
import quarry.cli.Problem;
import quarry.cli.ProfileOption;
import quarry.core.client.JobStatus;
import quarry.core.keepers.record.Chain;
import quarry.model.Hash;
import quarry.model.Malformed;
import quarry.peer.client.ExportedResult;
import quarry.peer.client.JobJson;
import quarry.peer.keys.Profile;

/** {@code quarry verify}. */
@Command(description = "Check an exported result and its certificate, with no grid.")
public final class VerifyCommand implements Callable<Integer> {
  @Parameters(paramLabel = "FILE", description = "What `quarry result --export` wrote.")
  private Path file;

  @Option(
      names = "--root-key",
      paramLabel = "KEY",
      description = "The key of the cooperative that must have signed it (default: the profile's).")
  private @Nullable String rootKey;

  @Mixin private ConvictedOption convicted;
  @Mixin private ProfileOption profile;
  @Mixin private Output output;

  @Override
  public Integer call() throws IOException {
    ExportedResult result;
    try {
      result = ExportedResult.verify(file);
    } catch (Malformed e) {
      throw invalid(String.valueOf(e.getMessage()));
    }
    String signedUnder = Hash.from(result.charter().getRootKey()).hex();
    String expected = expectedKey();
    if (expected == null) {
      throw invalid(
          "anyone can found a cooperative, and there is no profile here to say which you trust. Ask its operator for its root key, and pass that with --root-key");
    } else if (!expected.equals(signedUnder)) {
      throw invalid(
          "it is from another cooperative; to trust that, pass --root-key " + signedUnder);
    }
    noteIfCertifiedByKeys(result.chain());
    JobStatus status = convicted.applyTo(result.status());
    ConvictedOption.warn(status, output);
    if (status.isWithheld()) {
      throw new Problem(Exit.CONVICTED, file + " is signed, but may rest on convicted members")
          .with("valid", false)
          .with("convicted", status.convictedNames());
    }
    Map<String, @Nullable Object> object = JobJson.result(status);
    object.put("valid", true);
    object.put("root_key", signedUnder);
    output.answer(
        object,
        StatusCommand.describeEnd(status)
            .row("Cooperative", result.charter().getName())
            .row("Root key", signedUnder)
            .row("Signatures", "valid"));
    return Exit.OK;
  }

  private void noteIfCertifiedByKeys(Chain chain) {
    if (!chain.isCertifiedByPeople()) {
      output.note(
          "Release 0.1.0 decided this result by counting keys. Too few different members in good"
              + " standing signed it, so run the job again if you depend on it.");
    }
  }

  private @Nullable String expectedKey() throws IOException {
    if (rootKey != null) {
      return rootKey.strip().toLowerCase(Locale.ROOT);
    }
    return Profile.exists(profile.folder())
        ? Hash.from(Profile.open(profile.folder()).charter().getBody().getRootKey()).hex()
        : null;
  }

  private Problem invalid(String reason) {
    return new Problem(Exit.FAILED, file + " does not verify: " + reason).with("valid", false);
  }
}

package quarry.peer.keys;

import java.util.Locale;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.PeerId;
import quarry.model.Hash;

/** Where to find a first peer. Without a key, any member that answers there will do. */
public record Contact(Address address, @Nullable PeerId key) {
  /** Reads {@code ADDRESS} or {@code KEY@ADDRESS}, or throws IllegalArgumentException. */
  public static Contact parse(String text) {
    int at = text.indexOf('@');
    Address address = Address.parse(text.substring(at + 1));
    if (at < 0) {
      return new Contact(address, null);
    }
    String key = SettingLines.tidy(text.substring(0, at)).toLowerCase(Locale.ROOT);
    if (!Hash.isHex(key)) {
      throw new IllegalArgumentException("the key in \"" + text + "\" is not 64 hex digits");
    }
    return new Contact(address, new PeerId(Hash.fromHex(key)));
  }

  /** Empty if what that peer has announced is no address. */
  public static Optional<Contact> announced(String address, PeerId peer) {
    try {
      return Optional.of(new Contact(Address.parse(address), peer));
    } catch (IllegalArgumentException noAddress) {
      return Optional.empty();
    }
  }

  @Override
  public String toString() {
    return (key == null ? "" : key.key().hex() + "@") + address;
  }
}

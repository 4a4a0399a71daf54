package quarry.peer.disk;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.sqlite.util.LibraryLoaderUtil;

class NativeLibrariesTest {
  /**
   * A build skips what it does not find, so a library that renamed its files would go unnoticed.
   */
  @Test
  void everyPlatformsLibrariesAreWhereABuildLooks() {
    for (String platform : NativeLibraries.PLATFORMS) {
      assertThat(NativeLibraries.resources(platform))
          .as(platform)
          .filteredOn(name -> NativeLibraries.class.getResource(name) != null)
          .hasSize(platform.equals("windows-aarch64") ? 1 : 3);
    }
    assertThat(NativeLibraries.fileNames()).contains(LibraryLoaderUtil.getNativeLibName());
  }
}

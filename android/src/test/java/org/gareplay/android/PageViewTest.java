package org.gareplay.android;

import static org.assertj.core.api.Assertions.assertThat;
import static org.robolectric.Shadows.shadowOf;

import android.Manifest;
import android.app.Activity;
import android.content.Intent;
import android.net.Uri;
import android.view.View;
import android.webkit.PermissionRequest;
import android.webkit.WebChromeClient;
import android.webkit.WebView;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.Test;
import org.junit.runner.RunWith;
import org.robolectric.Robolectric;
import org.robolectric.RobolectricTestRunner;
import org.robolectric.annotation.Config;
import org.robolectric.annotation.GraphicsMode;

/** Makes the calls of Android's web view, which Robolectric does not run. */
@RunWith(RobolectricTestRunner.class)
@Config(sdk = 35)
@GraphicsMode(GraphicsMode.Mode.LEGACY)
public class PageViewTest {
  private static final String PAGE_URL = "http://127.0.0.1:8080/";

  private final Activity activity = Robolectric.buildActivity(Activity.class).setup().get();
  private final PageView page = new PageView(activity, PAGE_URL);
  private final PagePrompts prompts = page.getPrompts();
  private final WebView webView = (WebView) page.getView();

  @Test
  public void grantsTheCameraOnlyToThePageAndWithBothPermissions() {
    shadowOf(activity.getApplication()).grantPermissions(Manifest.permission.CAMERA);
    assertThat(requestCamera(PAGE_URL)).isFalse();
    assertThat(shadowOf(activity).getLastRequestedPermission().requestedPermissions)
        .containsExactly(Manifest.permission.CAMERA, Manifest.permission.RECORD_AUDIO);

    shadowOf(activity.getApplication()).grantPermissions(Manifest.permission.RECORD_AUDIO);
    assertThat(requestCamera(PAGE_URL)).isTrue();
    assertThat(requestCamera("http://127.0.0.1:8081/")).isFalse();
  }

  @Test
  public void passesOnlyAChosenContentUriToThePage() {
    Uri video = Uri.parse("content://media/video/7");
    assertThat(chooseFile(Activity.RESULT_OK, video)).containsExactly(video);
    assertThat(chooseFile(Activity.RESULT_CANCELED, video)).isNull();
    assertThat(chooseFile(Activity.RESULT_OK, Uri.parse("file:///data/ticket"))).isNull();
  }

  @Test
  public void backLeavesFullScreenAndThenTheReplay() {
    shadowOf(webView).pushEntryToHistory(PAGE_URL);
    shadowOf(webView).pushEntryToHistory(PAGE_URL);
    View fullScreenView = new View(activity);
    prompts.onShowCustomView(fullScreenView, prompts::onHideCustomView);
    assertThat(fullScreenView.getParent()).isNotNull();

    assertThat(page.goBack()).isTrue();
    assertThat(fullScreenView.getParent()).isNull();
    assertThat(page.goBack()).isTrue();
    assertThat(page.goBack()).isFalse();
  }

  /** Returns whether the request was granted, and asserts that it got one answer. */
  private boolean requestCamera(String origin) {
    List<Boolean> answers = new ArrayList<>();
    prompts.onPermissionRequest(
        new PermissionRequest() {
          @Override
          public Uri getOrigin() {
            return Uri.parse(origin);
          }

          @Override
          public String[] getResources() {
            return new String[] {RESOURCE_VIDEO_CAPTURE, RESOURCE_AUDIO_CAPTURE};
          }

          @Override
          public void grant(String[] resources) {
            answers.add(Arrays.equals(resources, getResources()));
          }

          @Override
          public void deny() {
            answers.add(false);
          }
        });
    prompts.finishCameraRequest();
    assertThat(answers).hasSize(1);
    return answers.get(0);
  }

  private Uri[] chooseFile(int resultCode, Uri file) {
    List<Uri[]> answers = new ArrayList<>();
    prompts.onShowFileChooser(webView, answers::add, new VideoChooser());
    assertThat(shadowOf(activity).getNextStartedActivityForResult().intent.getType())
        .isEqualTo("video/*");
    prompts.finishFileRequest(resultCode, new Intent().setData(file));
    assertThat(answers).hasSize(1);
    return answers.get(0);
  }

  private static final class VideoChooser extends WebChromeClient.FileChooserParams {
    @Override
    public Intent createIntent() {
      return new Intent(Intent.ACTION_GET_CONTENT).setType(getAcceptTypes()[0]);
    }

    @Override
    public String[] getAcceptTypes() {
      return new String[] {"video/*"};
    }

    @Override
    public int getMode() {
      return MODE_OPEN;
    }

    @Override
    public boolean isCaptureEnabled() {
      return false;
    }

    @Override
    public CharSequence getTitle() {
      return null;
    }

    @Override
    public String getFilenameHint() {
      return null;
    }
  }
}

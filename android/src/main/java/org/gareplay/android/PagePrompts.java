package org.gareplay.android;

import android.Manifest;
import android.app.Activity;
import android.content.ActivityNotFoundException;
import android.content.Intent;
import android.content.pm.PackageManager;
import android.graphics.Bitmap;
import android.net.Uri;
import android.view.View;
import android.view.ViewGroup;
import android.webkit.PermissionRequest;
import android.webkit.ValueCallback;
import android.webkit.WebChromeClient;
import android.webkit.WebView;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What a web view leaves to its app: the camera permission, the file chooser and full screen. */
final class PagePrompts extends WebChromeClient {
  private static final int CAMERA_REQUEST = 1;
  private static final int FILE_REQUEST = 2;
  private static final String[] CAMERA_PERMISSIONS = {
    Manifest.permission.CAMERA, Manifest.permission.RECORD_AUDIO
  };
  private static final int FULL_SCREEN_FLAGS =
      View.SYSTEM_UI_FLAG_FULLSCREEN
          | View.SYSTEM_UI_FLAG_HIDE_NAVIGATION
          | View.SYSTEM_UI_FLAG_IMMERSIVE_STICKY;

  private record FullScreen(View view, CustomViewCallback callback) {}

  private final Activity activity;
  private final Uri pageUri;
  private @Nullable PermissionRequest cameraRequest;
  private @Nullable ValueCallback<Uri @Nullable []> fileCallback;
  private @Nullable FullScreen fullScreen;

  PagePrompts(Activity activity, Uri pageUri) {
    this.activity = activity;
    this.pageUri = pageUri;
  }

  @Override
  public void onPermissionRequest(PermissionRequest request) {
    if (!Objects.equals(request.getOrigin().getAuthority(), pageUri.getAuthority())) {
      request.deny();
      return;
    }
    cameraRequest = request;
    activity.requestPermissions(CAMERA_PERMISSIONS, CAMERA_REQUEST);
  }

  @Override
  public void onPermissionRequestCanceled(PermissionRequest request) {
    cameraRequest = null;
  }

  void finishCameraRequest() {
    if (cameraRequest == null) {
      return;
    }
    if (Arrays.stream(CAMERA_PERMISSIONS)
        .allMatch(
            name -> activity.checkSelfPermission(name) == PackageManager.PERMISSION_GRANTED)) {
      cameraRequest.grant(
          new String[] {
            PermissionRequest.RESOURCE_VIDEO_CAPTURE, PermissionRequest.RESOURCE_AUDIO_CAPTURE
          });
    } else {
      cameraRequest.deny();
    }
    cameraRequest = null;
  }

  @Override
  public boolean onShowFileChooser(
      WebView view, ValueCallback<Uri @Nullable []> callback, FileChooserParams parameters) {
    try {
      activity.startActivityForResult(parameters.createIntent(), FILE_REQUEST);
    } catch (ActivityNotFoundException e) {
      return false;
    }
    fileCallback = callback;
    return true;
  }

  /** A {@code file:} URI from another app could name a private file of this one. */
  void finishFileRequest(int resultCode, @Nullable Intent data) {
    Uri file = resultCode == Activity.RESULT_OK && data != null ? data.getData() : null;
    if (fileCallback != null) {
      boolean accepted = file != null && "content".equals(file.getScheme());
      fileCallback.onReceiveValue(accepted ? new Uri[] {file} : null);
      fileCallback = null;
    }
  }

  @Override
  public void onShowCustomView(View view, CustomViewCallback callback) {
    fullScreen = new FullScreen(view, callback);
    getDecorView().addView(view);
    getDecorView().setSystemUiVisibility(FULL_SCREEN_FLAGS);
  }

  @Override
  public void onHideCustomView() {
    if (fullScreen != null) {
      getDecorView().removeView(fullScreen.view);
      getDecorView().setSystemUiVisibility(View.SYSTEM_UI_FLAG_VISIBLE);
      fullScreen = null;
    }
  }

  /** Returns false if the page is not in full screen. */
  boolean exitFullScreen() {
    FullScreen current = fullScreen;
    if (current != null) {
      current.callback.onCustomViewHidden();
    }
    return current != null;
  }

  /** The default is a grey play symbol on every video that is loading. */
  @Override
  public Bitmap getDefaultVideoPoster() {
    return Bitmap.createBitmap(1, 1, Bitmap.Config.ARGB_8888);
  }

  private ViewGroup getDecorView() {
    return (ViewGroup) activity.getWindow().getDecorView();
  }
}

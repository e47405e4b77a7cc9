package org.gareplay.android;

import android.app.Activity;
import android.net.Uri;
import android.view.View;
import android.webkit.RenderProcessGoneDetail;
import android.webkit.WebResourceRequest;
import android.webkit.WebSettings;
import android.webkit.WebView;
import android.webkit.WebViewClient;

/** A web view that shows only the fan page. */
final class PageView implements AutoCloseable {
  private final String url;
  private final WebView webView;
  private final PagePrompts prompts;

  PageView(Activity activity, String url) {
    this.url = url;
    webView = new WebView(activity);
    webView.setId(android.R.id.primary);
    WebSettings settings = webView.getSettings();
    settings.setJavaScriptEnabled(true);
    settings.setDomStorageEnabled(true);
    settings.setMediaPlaybackRequiresUserGesture(false);
    prompts = new PagePrompts(activity, Uri.parse(url));
    webView.setWebChromeClient(prompts);
    webView.setWebViewClient(
        new WebViewClient() {
          @Override
          public boolean shouldOverrideUrlLoading(WebView view, WebResourceRequest request) {
            return !request.getUrl().toString().startsWith(url);
          }

          /** Android would otherwise kill the app, and with it the service. */
          @Override
          public boolean onRenderProcessGone(WebView view, RenderProcessGoneDetail detail) {
            activity.recreate();
            return true;
          }
        });
    webView.loadUrl(url);
  }

  View getView() {
    return webView;
  }

  PagePrompts getPrompts() {
    return prompts;
  }

  boolean isShowing(String otherUrl) {
    return url.equals(otherUrl);
  }

  void setVisible(boolean visible) {
    if (visible) {
      webView.onResume();
    } else {
      webView.onPause();
    }
  }

  /** Leaves full screen, or else a replay. Returns false if the page is in neither. */
  boolean goBack() {
    if (prompts.exitFullScreen()) {
      return true;
    }
    boolean inReplay = webView.canGoBack();
    if (inReplay) {
      webView.goBack();
    }
    return inReplay;
  }

  @Override
  public void close() {
    prompts.onHideCustomView();
    webView.destroy();
  }
}

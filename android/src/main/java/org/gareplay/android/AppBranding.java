package org.gareplay.android;

import android.content.Context;
import android.content.res.AssetManager;
import java.io.IOException;
import org.gareplay.player.Branding;

/** The branding in the app's assets, and its texts in the app's languages. */
record AppBranding(Branding branding, String languageTags) {
  private static final String ASSET_DIRECTORY = "gareplay";

  /** An app without the asset directory gets GaReplay's own branding. */
  static AppBranding loadBranding(Context context) {
    AssetManager assets = context.getAssets();
    try {
      Branding branding =
          assets.list(ASSET_DIRECTORY).length == 0
              ? Branding.DEFAULT
              : Branding.loadBranding(name -> assets.open(ASSET_DIRECTORY + "/" + name));
      return new AppBranding(
          branding, context.getResources().getConfiguration().getLocales().toLanguageTags());
    } catch (IOException e) {
      throw new IllegalStateException("assets/" + ASSET_DIRECTORY + ": " + e.getMessage(), e);
    }
  }

  /** {@code text} must be one literal, because a test looks it up in the German translation. */
  String translate(String text) {
    return branding.translateText(text, languageTags);
  }
}

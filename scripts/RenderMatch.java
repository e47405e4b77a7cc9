import java.awt.BasicStroke;
import java.awt.Color;
import java.awt.Font;
import java.awt.Graphics2D;
import java.awt.RenderingHints;
import java.awt.geom.Ellipse2D;
import java.awt.geom.Line2D;
import java.awt.geom.Path2D;
import java.awt.image.BufferedImage;
import java.awt.image.DataBufferByte;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;

/**
 * Renders the built-in video: a periodic football scene from four cameras. Run {@code java
 * scripts/RenderMatch.java} in the repository root; it needs ffmpeg. Coordinates are metres from
 * the centre spot.
 */
public final class RenderMatch {
  private static final String OUTPUT_PREFIX =
      "ingest/src/main/resources/org/gareplay/server/ingest/match-";
  private static final int WIDTH = 960;
  private static final int HEIGHT = 540;

  /** A multiple of 8 s, which is a whole number of both segments and AAC frames. */
  private static final int PERIOD_S = 16;

  /** A murmur that rises with the attack and peaks after the goal at 9 s. */
  private static final String CROWD_NOISE =
      "anoisesrc=r=48000:c=pink:seed=1,highpass=200,lowpass=1400,"
          + "volume=eval=frame:volume='0.15+0.2*exp(-pow(t-8,2)/4)+0.7*exp(-pow(t-10.3,2)/2)'";

  /** Each waypoint is a time, x, y and the height of the arc to the next waypoint. */
  private static final double[][] BALL_PATH = {
    {0, 0, 0, 0}, {1.3, -7, -9, 0}, {2.8, 9, -21, 7}, {5.2, 27, 15, 0}, {6.6, 41, 21, 4},
    {8.2, 40, -3, 1.4}, {9, 54, 2.4, 0}, {12, 54, 2.5, 9}, {15.2, 0, 0, 0}, {16, 0, 0, 0}
  };

  private static final double[][] FORMATION = {
    {-50, 0}, {-33, -20}, {-36, -7}, {-36, 7}, {-33, 20}, {-18, -14}, {-20, 1}, {-16, 15},
    {-4, -22}, {-5, 7}, {-3, 22}
  };
  private static final Color HOME = new Color(0xE5383B);
  private static final Color AWAY = new Color(0xF1F5FF);

  private record Point(double x, double y, double z) {
    Point subtract(Point other) {
      return new Point(x - other.x, y - other.y, z - other.z);
    }
  }

  /** A camera that looks at {@code target}, shifted by {@code panShare} of the ball's x. */
  private record View(String name, Point position, Point target, double panShare, double focalLength) {}

  private static final List<View> VIEWS =
      List.of(
          new View("main", new Point(14, -62, 24), new Point(0, 2, 0), 0.8, 1150),
          new View("goal", new Point(67, -5, 7), new Point(36, 2, 0), 0, 800),
          new View("corner", new Point(66, -48, 11), new Point(20, 2, 0), 0.5, 1100),
          new View("wide", new Point(0, -85, 70), new Point(0, 0, 0), 0, 780));

  private record Player(Point position, Color shirt, double stride) {}

  private final Graphics2D graphics;
  private final double timeS;
  private final Point camera;
  private final double yaw;
  private final double tilt;
  private final double focalLength;

  private RenderMatch(Graphics2D graphics, double timeS, View view) {
    this.graphics = graphics;
    this.timeS = timeS;
    double focusX = 0;
    for (int index = -20; index <= 20; index++) {
      focusX += getBallPosition(timeS + index / 15.0).x / 41;
    }
    camera = view.position;
    Point direction = new Point(view.target.x + view.panShare * focusX, view.target.y, 0).subtract(camera);
    yaw = Math.atan2(direction.x, direction.y);
    tilt = Math.atan2(direction.z, Math.hypot(direction.x, direction.y));
    focalLength = view.focalLength;
  }

  public static void main(String[] arguments) throws Exception {
    System.setProperty("java.awt.headless", "true");
    for (View view : VIEWS) {
      String command =
          "ffmpeg -v error -y -f rawvideo -pix_fmt bgr24 -s %dx%d -r 30 -i pipe:0 -f lavfi -i %s"
                  .formatted(WIDTH, HEIGHT, CROWD_NOISE)
              + buildOutput(view.name + "-high", WIDTH, 33, "anull")
              + buildOutput(view.name + "-medium", 640, 33, "volume=0")
              + buildOutput(view.name + "-low", 416, 32, "volume=0");
      Process ffmpeg =
          new ProcessBuilder(command.split(" ")).redirectError(ProcessBuilder.Redirect.INHERIT).start();
      BufferedImage image = new BufferedImage(WIDTH, HEIGHT, BufferedImage.TYPE_3BYTE_BGR);
      try (OutputStream frames = ffmpeg.getOutputStream()) {
        for (int frame = 0; frame < PERIOD_S * 30; frame++) {
          new RenderMatch(image.createGraphics(), frame / 30.0, view).drawFrame();
          frames.write(((DataBufferByte) image.getRaster().getDataBuffer()).getData());
        }
      }
      if (ffmpeg.waitFor() != 0) {
        throw new IllegalStateException("ffmpeg exited with code " + ffmpeg.exitValue());
      }
    }
  }

  /** Every rendition plays the sound of the largest file. */
  private static String buildOutput(String name, int width, int rateFactor, String audioFilter) {
    return (" -vf scale=%d:-2:out_color_matrix=bt709,format=yuv420p -colorspace bt709"
            + " -color_primaries bt709 -color_trc bt709 -af %s,atrim=start_sample=1024 -t %d"
            + " -c:v libx264 -preset veryslow -refs 4 -crf %d -g 30 -sc_threshold 0 -bf 0"
            + " -x264-params repeat-headers=1 -c:a aac -ac 2 -b:a 24k -video_track_timescale 90000"
            + " -movflags empty_moov+default_base_moof+frag_keyframe+skip_trailer %s%s.mp4")
        .formatted(width, audioFilter, PERIOD_S, rateFactor, OUTPUT_PREFIX, name);
  }

  private static Point getBallPosition(double timeS) {
    double phaseS = (timeS + PERIOD_S) % PERIOD_S;
    int index = 0;
    while (BALL_PATH[index + 1][0] <= phaseS) {
      index++;
    }
    double[] from = BALL_PATH[index];
    double[] to = BALL_PATH[index + 1];
    double share = (phaseS - from[0]) / (to[0] - from[0]);
    double distance = share * (1.3 - 0.3 * share);
    return new Point(
        from[1] + (to[1] - from[1]) * distance,
        from[2] + (to[2] - from[2]) * distance,
        4 * from[3] * share * (1 - share));
  }

  private List<Player> createPlayers() {
    List<Player> players = new ArrayList<>();
    double phase = 2 * Math.PI * timeS / PERIOD_S;
    for (int index = 0; index < FORMATION.length; index++) {
      double range = index == 0 ? 0.25 : 1;
      double x = FORMATION[index][0];
      double y = FORMATION[index][1] + 3 * range * Math.sin(2 * phase + index);
      double advance = (1 - Math.cos(phase)) * range;
      double stride = range * Math.sin(28 * phase + index);
      Point away = new Point(-x + advance * (14 + x / 4), -y, 0);
      players.add(new Player(away, index == 0 ? Color.YELLOW : AWAY, stride));
      Point home = new Point(x + 10 + advance * 16, y, 0);
      if (index >= 5) {
        // An attacker passes through one waypoint of the ball at that waypoint's time.
        double[] touch = BALL_PATH[index - 5];
        double touchPhase = 2 * Math.PI * touch[0] / PERIOD_S;
        double offsetX = 15 * (Math.cos(touchPhase) - Math.cos(phase));
        home = new Point(touch[1] - 0.7 + offsetX, touch[2] + 4 * Math.sin(phase - touchPhase), 0);
      }
      players.add(new Player(home, HOME, -stride));
    }
    players.removeIf(player -> transformToCamera(player.position).z < 1);
    players.sort(Comparator.comparingDouble(player -> -transformToCamera(player.position).z));
    return players;
  }

  private void drawFrame() {
    graphics.setRenderingHint(RenderingHints.KEY_ANTIALIASING, RenderingHints.VALUE_ANTIALIAS_ON);
    graphics.setRenderingHint(RenderingHints.KEY_STROKE_CONTROL, RenderingHints.VALUE_STROKE_PURE);
    graphics.setColor(new Color(0x141B2D));
    graphics.fillRect(0, 0, WIDTH, HEIGHT);
    drawStands();
    drawPitch();
    createPlayers().forEach(this::drawPlayer);
    Point ball = getBallPosition(timeS);
    Graphics2D sprite = createSprite(new Point(ball.x, ball.y, 0));
    sprite.setColor(Color.WHITE);
    sprite.fill(new Ellipse2D.Double(-0.35, ball.z, 0.7, 0.7));
    drawGoal(-1);
    drawGoal(1);
    drawScoreboard();
  }

  private void drawStands() {
    Random random = new Random(1);
    int[] colours = {0x6B2737, 0x2B3655, 0x3B4768, 0x8A3040, 0x242D47};
    for (int row = 0; row < 12; row++) {
      for (int offset = -70; offset < 70; offset += 3) {
        double z = 1 + row * 1.2;
        double end = offset + 2.6;
        graphics.setColor(new Color(colours[random.nextInt(colours.length)]));
        double y = 41 + row * 1.5;
        graphics.fill(projectPolygon(offset, y, z, end, y, z, end, y + 1, z + 0.8, offset, y + 1, z + 0.8));
        double x = -62 - row * 1.5;
        graphics.fill(projectPolygon(x, offset, z, x, end, z, x - 1, end, z + 0.8, x - 1, offset, z + 0.8));
      }
    }
  }

  private void drawPitch() {
    graphics.setColor(new Color(0x256F35));
    graphics.fill(projectRectangle(-60, -39, 62, 39));
    for (int stripe = 0; stripe < 14; stripe++) {
      graphics.setColor(new Color(stripe % 2 == 0 ? 0x2F8F43 : 0x38A04D));
      graphics.fill(projectRectangle(-52.5 + stripe * 7.5, -34, 52.5, 34));
    }
    graphics.setColor(new Color(0xDDF2E0));
    graphics.setStroke(new BasicStroke(2, BasicStroke.CAP_ROUND, BasicStroke.JOIN_ROUND));
    for (int side : new int[] {-1, 1}) {
      graphics.draw(projectRectangle(0, -34, side * 52.5, 34));
      graphics.draw(projectRectangle(side * 36, -20.2, side * 52.5, 20.2));
      graphics.draw(projectRectangle(side * 47, -9.2, side * 52.5, 9.2));
    }
    double[] circle = new double[3 * 60];
    for (int index = 0; index < 60; index++) {
      circle[3 * index] = 9.15 * Math.cos(index * Math.PI / 30);
      circle[3 * index + 1] = 9.15 * Math.sin(index * Math.PI / 30);
    }
    graphics.draw(projectPolygon(circle));
  }

  private void drawGoal(int side) {
    double front = side * 52.5;
    double back = side * 55;
    graphics.setColor(new Color(255, 255, 255, 80));
    graphics.setStroke(new BasicStroke(1));
    for (double y = -4; y <= 4; y += 0.5) {
      graphics.draw(projectPolygon(front, y, 3, back, y, 2.5, back, y, 0, back, y, 2.5));
    }
    for (double z = 0; z <= 2.5; z += 0.5) {
      graphics.draw(projectPolygon(back, -4, z, back, 4, z));
    }
    graphics.setColor(Color.WHITE);
    graphics.setStroke(new BasicStroke(3, BasicStroke.CAP_ROUND, BasicStroke.JOIN_ROUND));
    graphics.draw(projectPolygon(front, -4, 0, front, -4, 3, front, 4, 3, front, 4, 0));
  }

  private void drawPlayer(Player player) {
    Graphics2D sprite = createSprite(player.position);
    sprite.setStroke(new BasicStroke(0.22f, BasicStroke.CAP_ROUND, BasicStroke.JOIN_ROUND));
    for (int side : new int[] {-1, 1}) {
      sprite.setColor(new Color(0x18203A));
      sprite.draw(new Line2D.Double(side * 0.12, 1.1, side * (0.1 + 0.35 * player.stride), 0.1));
      sprite.setColor(new Color(0xD9A579));
      sprite.draw(new Line2D.Double(side * 0.25, 1.8, side * (0.4 - 0.15 * player.stride), 1.2));
    }
    sprite.fill(new Ellipse2D.Double(-0.22, 2.05, 0.44, 0.48));
    sprite.setColor(player.shirt);
    sprite.setStroke(new BasicStroke(0.66f, BasicStroke.CAP_ROUND, BasicStroke.JOIN_ROUND));
    sprite.draw(new Line2D.Double(0, 1.25, 0, 1.72));
  }

  /** Draws a shadow at {@code position} and returns an upright coordinate system there. */
  private Graphics2D createSprite(Point position) {
    Point point = transformToCamera(position);
    double scale = focalLength / point.z;
    Graphics2D sprite = (Graphics2D) graphics.create();
    sprite.translate(WIDTH / 2.0 + point.x * scale, HEIGHT / 2.0 - point.y * scale);
    sprite.scale(scale, -scale);
    sprite.setColor(new Color(0, 0, 0, 70));
    sprite.fill(new Ellipse2D.Double(-0.55, -0.15, 1.1, 0.3));
    return sprite;
  }

  private void drawScoreboard() {
    graphics.setColor(new Color(0x0B1020));
    graphics.fillRoundRect(310, 18, 340, 42, 12, 12);
    graphics.setFont(new Font(Font.SANS_SERIF, Font.BOLD, 21));
    graphics.setColor(Color.WHITE);
    graphics.drawString("RED " + (timeS < 9 ? 1 : 2) + " - 1 WHT", 328, 47);
    graphics.setColor(new Color(0xB6F24A));
    graphics.drawString("89:%02d.%d".formatted((int) timeS, (int) (timeS * 10) % 10), 542, 47);
    if (timeS >= 9 && timeS < 12) {
      graphics.setFont(new Font(Font.SANS_SERIF, Font.BOLD | Font.ITALIC, 72));
      graphics.drawString("GOAL!", 355, 140);
    }
  }

  /** Returns the offsets to the right, upwards and along the camera's axis. */
  private Point transformToCamera(Point position) {
    Point offset = position.subtract(camera);
    double forward = offset.x * Math.sin(yaw) + offset.y * Math.cos(yaw);
    return new Point(
        offset.x * Math.cos(yaw) - offset.y * Math.sin(yaw),
        offset.z * Math.cos(tilt) - forward * Math.sin(tilt),
        forward * Math.cos(tilt) + offset.z * Math.sin(tilt));
  }

  private Path2D projectRectangle(double x0, double y0, double x1, double y1) {
    return projectPolygon(x0, y0, 0, x1, y0, 0, x1, y1, 0, x0, y1, 0);
  }

  /** Projects x, y, z triples, which must be in front of the camera. */
  private Path2D projectPolygon(double... coordinates) {
    Path2D path = new Path2D.Double();
    for (int index = 0; index < coordinates.length; index += 3) {
      Point point =
          transformToCamera(new Point(coordinates[index], coordinates[index + 1], coordinates[index + 2]));
      double scale = focalLength / Math.max(point.z, 0.1);
      if (index == 0) {
        path.moveTo(WIDTH / 2.0 + point.x * scale, HEIGHT / 2.0 - point.y * scale);
      } else {
        path.lineTo(WIDTH / 2.0 + point.x * scale, HEIGHT / 2.0 - point.y * scale);
      }
    }
    path.closePath();
    return path;
  }
}

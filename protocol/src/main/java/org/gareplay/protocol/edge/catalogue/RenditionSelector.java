package org.gareplay.protocol.edge.catalogue;

/** Says which rendition of a live segment the tower and the radio carry to a block. */
public interface RenditionSelector {
  /** Returns a rendition of the stream's format; the same one throughout a group of pictures. */
  int getRendition(int block, int streamId, int number);
}

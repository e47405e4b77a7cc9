#!/usr/bin/env bash
# Sourced by the create-RELEASE-fixture scripts: runs a match until a fan's camera, $feed, has video.
gareplay=$(realpath "$1")
output_zip=$(realpath "$2")
directory=$(mktemp -d)
process_ids=()
trap 'kill "${process_ids[@]}" 2>/dev/null || true; rm -r "$directory"' EXIT
cd "$directory"

create_video() {
  ffmpeg -v error -f lavfi -i "color=$2:size=160x90:rate=30:duration=$3" -pix_fmt yuv420p "$1"
}

publish_video() {
  "$gareplay" publish camera.mp4 --width 160 --height 90 --mbps 0.3 --renditions-mbps 0.2 --gop-ms 1000 "$@"
}

call_api() {
  curl -fsS -H "Authorization: Bearer ${token:-$(cat keys/admin.token)}" "http://127.0.0.1:27840/api/v1/$1" "${@:2}"
}

call_api_as_fan() {
  token=$(tail -n 1 tickets.csv | tr -d '\r' | cut -d, -f3) call_api "$@"
}

# Usage: start_replicas PARENT_DIRECTORY
start_replicas() {
  process_ids=()
  for id in 0 1 2; do
    "$gareplay" origin --id $id --data "$1/origin-$id" &
    process_ids+=($!)
  done
}

cat >venue.json <<'JSON'
{
  "version": 1,
  "radio": {"width_mhz": 40, "max_rate_mbps": 54, "max_power_dbm": 15},
  "tower": {"edges_per_sector": 1, "sector_mbps": 100, "sector_downloader_limit": 25},
  "origins": [{"host": "127.0.0.1", "port": 27830, "http_port": 27840, "fan_port": 27850},
              {"host": "127.0.0.1", "port": 27831, "http_port": 27841, "fan_port": 27851},
              {"host": "127.0.0.1", "port": 27832, "http_port": 27842, "fan_port": 27852}],
  "edges": [{"host": "localhost", "port": 27833, "http_port": 27843}],
  "blocks": [{"x_m": 0, "y_m": 0, "sector": 0}, {"x_m": 7.5, "y_m": 0, "sector": 0}]
}
JSON
"$gareplay" keygen --tickets tickets.csv --tickets-per-block 1
create_video camera.mp4 green 6
create_video upload.mp4 blue 1.5
create_video feed.webm red 6
start_replicas .

publish_video --spool spool --segments 12
"$gareplay" clip cut --first 0 --last 7 --name cut --title "Tor für uns"
"$gareplay" clip cut --first 5 --last 9 --name withdrawn
call_api_as_fan clips -d '{"stream": "live", "last_seconds": 10}'
"$gareplay" clip withdraw withdrawn
"$gareplay" clip upload upload.mp4 --name upload --title "Upload"
call_api_as_fan "uploads?title=Pending" --data-binary @upload.mp4
"$gareplay" rotate-key
sleep 6

publish_video --stream goal --spool goal-spool --segment-ms 1000 --segments 2
"$gareplay" stream stop goal
feed=$(call_api_as_fan "feeds?title=Stand" -X POST | grep -o 'fan-[0-9a-f]\{11\}')
"$gareplay" clip approve "$feed"
call_api_as_fan "feeds/$feed/data?offset=0" --data-binary @feed.webm

# Records the API's answers, stops the match, and archives it with a backup and a spool.
write_archive() {
  publish_video --spool spool --segments 5
  # A stream ends only once its last segment has played.
  sleep 5

  mkdir -p expected
  call_api streams >expected/streams.json
  call_api clips >expected/clips.json
  for rendition in 0 1; do
    call_api "streams/live/segments?rendition=$rendition" >expected/segments-$rendition.json
  done
  kill "${process_ids[@]}"
  wait
  "$gareplay" match backup --data origin-1 backup

  # With the origin down, the publisher leaves its segments in the spool.
  publish_video --spool spool --segments 3 --drain-timeout-s 1 || true
  # A copy of the data directories receives them, which yields their expected hashes.
  mkdir copy
  cp -r origin-? spool copy
  start_replicas copy
  "$gareplay" publish --drain --spool copy/spool >expected/spool.jsonl

  rm -f "$output_zip" ./*/lock
  jar --create --no-manifest --file "$output_zip" venue.json tickets.csv keys origin-? spool backup expected
}

# Ends the feed, and makes the changes that releases from 1b9a51d0 on support.
edit_match() {
  sleep 5
  "$gareplay" clip cut --stream "$feed" --last-seconds 2 --name feed-cut
  call_api_as_fan "feeds/$feed" -X DELETE
  until call_api "clips/$feed" | grep -q ended; do sleep 1; done

  "$gareplay" stream rename live "Main camera"
  "$gareplay" clip cut --in-ms 1300 --out-ms 2100 --name trimmed
  "$gareplay" clip pin trimmed
  mkdir expected
  printf 'block,seat\n0,1\n0,2\n' >seats.csv
  "$gareplay" ticket issue --seats seats.csv expected/match-tickets.csv
  "$gareplay" ticket revoke "$(tail -n 1 expected/match-tickets.csv | tr -d '\r' | grep -o '[^,]*$')" \
    "$(tail -n 1 tickets.csv | tr -d '\r' | cut -d, -f3)"
}

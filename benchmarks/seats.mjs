// Prints a seat list for `gareplay plan`: `arena` is the bowl of scenarios/arena.json, and
// `two-tier` is a ground of 100,000 seats whose upper ring overhangs the lower one.
import process from "node:process";

const GROUNDS = {
  arena: [{ tier: "Lower", seatCount: 40_000, innerRadiusM: 77, rowCount: 40, rowDepthM: 0.9375, zM: 0, riseM: 0 }],
  "two-tier": [
    { tier: "Lower", seatCount: 50_000, innerRadiusM: 77, rowCount: 45, rowDepthM: 0.9, zM: 0, riseM: 0.35 },
    { tier: "Upper", seatCount: 50_000, innerRadiusM: 105, rowCount: 35, rowDepthM: 0.9, zM: 20, riseM: 0.55 },
  ],
};

function printTier({ tier, seatCount, innerRadiusM, rowCount, rowDepthM, zM, riseM }) {
  const getRadiusM = (row) => innerRadiusM + row * rowDepthM;
  // The seat count of a row is proportional to its radius.
  const countSeatsBefore = (row) =>
    Math.round((seatCount * (getRadiusM(row) ** 2 - innerRadiusM ** 2)) / (getRadiusM(rowCount) ** 2 - innerRadiusM ** 2));
  for (let row = 0; row < rowCount; row++) {
    const rowSeatCount = countSeatsBefore(row + 1) - countSeatsBefore(row);
    const radiusM = getRadiusM(row + 0.5);
    for (let seat = 0; seat < rowSeatCount; seat++) {
      const angle = (2 * Math.PI * seat) / rowSeatCount;
      const position = [radiusM * Math.cos(angle), radiusM * Math.sin(angle), zM + row * riseM];
      console.log([tier, ...position.map((valueM) => valueM.toFixed(2))].join());
    }
  }
}

if (!Object.hasOwn(GROUNDS, process.argv[2])) {
  console.error(`usage: seats.mjs ${Object.keys(GROUNDS).join("|")}`);
  process.exit(2);
}
console.log("tier,x_m,y_m,z_m");
GROUNDS[process.argv[2]].forEach(printTier);

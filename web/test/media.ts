// These functions run in the page, so each uses only its own scope.

/** Returns a PNG image of the given size. */
export async function createImage([width, height]: [number, number]): Promise<number[]> {
  const canvas = new OffscreenCanvas(width, height);
  canvas.getContext("2d")?.fillRect(0, 0, width, height);
  return [...new Uint8Array(await (await canvas.convertToBlob()).arrayBuffer())];
}

/** Shows `url` in a plain `<img>` and returns its size. */
export async function loadImage(url: string): Promise<number[]> {
  const image = document.body.appendChild(new Image());
  image.src = url;
  await image.decode();
  return [image.naturalWidth, image.naturalHeight];
}

/** Seeks a plain `<video>` and returns the red, green and blue of the top left pixel of the frame. */
export async function seekVideo([url, seconds]: [string, number]): Promise<{ seconds: number; color: number[] }> {
  const video = document.body.appendChild(document.createElement("video"));
  const waitForEvent = (name: string) =>
    new Promise((resolve, reject) => {
      video.addEventListener(name, resolve);
      video.onerror = () => reject(new Error(video.error?.message));
    });
  Object.assign(video, { crossOrigin: "anonymous", preload: "metadata", src: url });
  await waitForEvent("loadedmetadata");
  video.currentTime = seconds;
  await waitForEvent("seeked");
  const context = new OffscreenCanvas(1, 1).getContext("2d");
  context?.drawImage(video, 0, 0);
  return { seconds: video.currentTime, color: [...(context?.getImageData(0, 0, 1, 1).data.subarray(0, 3) ?? [])] };
}

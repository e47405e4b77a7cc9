import branding from './branding.js';

const TRANSLATED_ATTRIBUTES = ['aria-label', 'placeholder', 'data-rule'];
const translations = new Map(Object.entries(branding.texts));

/**
 * Returns the English text in the fan's language, with each {name} replaced by values[name]. The
 * text must be one string literal, because a test looks each one up in the German translation.
 */
export const translate = (text, values = {}) =>
  (translations.get(text) ?? text).replace(/\{(\w+)\}/g, (placeholder, name) => values[name] ?? placeholder);

function translateNode(node) {
  if (node instanceof Text && node.data.trim()) node.data = translate(node.data.trim());
  for (const attribute of node.attributes ?? []) {
    if (TRANSLATED_ATTRIBUTES.includes(attribute.name)) attribute.value = translate(attribute.value);
  }
  (node.content ?? node).childNodes.forEach(translateNode);
}

translateNode(document.body);
document.documentElement.lang = branding.language;
document.title = document.getElementById('club-name').textContent = branding.name;
document.querySelector('meta[name=theme-color]').content = getComputedStyle(document.documentElement).getPropertyValue('--background');

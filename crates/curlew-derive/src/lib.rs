//! The derive macro of `curlew_messages::tagged`.

use std::collections::BTreeSet;

use proc_macro::TokenStream;
use quote::quote;
use syn::parse::ParseStream;
use syn::{Data, DeriveInput, Error, Ident, LitInt, Token, Variant, parse_macro_input};

/// Implements `Serialize` and `Deserialize` for an enum of `curlew-messages` that derives them with
/// `#[serde(remote = "Self")]`. Each variant has `#[tag(NUMBER)]` or `#[tag(NUMBER, FIRST_VERSION)]`.
#[proc_macro_derive(Tagged, attributes(tag))]
pub fn derive_tagged(input: TokenStream) -> TokenStream {
    let input = parse_macro_input!(input as DeriveInput);
    expand_enum(&input).unwrap_or_else(|error| error.into_compile_error().into())
}

fn expand_enum(input: &DeriveInput) -> syn::Result<TokenStream> {
    let Data::Enum(data) = &input.data else {
        return Err(Error::new_spanned(&input.ident, "expected an enum"));
    };
    let (mut numbers, mut tags) = (BTreeSet::new(), Vec::new());
    for variant in &data.variants {
        let (number, version) = parse_tag(variant)?;
        if !numbers.insert(number) {
            return Err(Error::new_spanned(&variant.ident, format!("tag {number} is used twice")));
        }
        let version = version.map_or(quote!(ALL[0]), |version| quote!(#version));
        tags.push(quote!(crate::tagged::Tag {
            number: #number,
            first_version: crate::ProtocolVersion::#version,
        }));
    }
    let (name, generics) = (&input.ident, &input.generics);
    let lifetimes = Vec::from_iter(generics.lifetimes().map(|it| &it.lifetime));
    let implementations = quote! {
        const _: () = {
            const TAGS: &[crate::tagged::Tag] = &[#(#tags),*];

            impl #generics serde::Serialize for #name #generics {
                fn serialize<S: serde::Serializer>(&self, sink: S) -> Result<S::Ok, S::Error> {
                    #name::serialize(self, crate::tagged::TagAdapter::new(sink, TAGS))
                }
            }

            impl<'de: #(#lifetimes)+*, #(#lifetimes),*> serde::Deserialize<'de> for #name #generics {
                fn deserialize<D: serde::Deserializer<'de>>(source: D) -> Result<Self, D::Error> {
                    #name::deserialize(crate::tagged::TagAdapter::new(source, TAGS))
                }
            }
        };
    };
    Ok(implementations.into())
}

fn parse_tag(variant: &Variant) -> syn::Result<(u32, Option<Ident>)> {
    let attribute = (variant.attrs.iter().find(|it| it.path().is_ident("tag")))
        .ok_or_else(|| Error::new_spanned(&variant.ident, "expected #[tag(NUMBER)]"))?;
    attribute.parse_args_with(|input: ParseStream<'_>| {
        let number = input.parse::<LitInt>()?.base10_parse()?;
        let version = input.parse::<Option<Token![,]>>()?.map(|_| input.parse()).transpose()?;
        Ok((number, version))
    })
}
